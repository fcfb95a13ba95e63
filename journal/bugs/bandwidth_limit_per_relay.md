# `bandwidth_limit` passed half of its value, and nothing limited the other direction

**Symptom.** With 8 appliances and a limit of 8 MB/s, 4 MB/s of a load of 6 MB/s passed. A rollback or failback ignored the limit.
An initial copy delayed synchronous writes by up to 14 s.

**Cause.** Each relay enforced an eighth of the limit. A batch of 1 MB then occupied a relay for a second, and a stream's credit kept
too few batches in flight to use every relay. Replies were not counted, and all batches shared one queue.

**Fix.** One token bucket per group and direction, with two classes; see [../bandwidth-limit.md](../bandwidth-limit.md).

**Tests.** `GroupBandwidthTest`, `BandwidthLimiterTest`, `test_bandwidth_limit.py`.
