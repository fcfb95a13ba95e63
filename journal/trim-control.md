# Choosing the trim point

## Problem

`journal_bytes` must stay within 25% of `journal_size`, which may be 64 MiB. At 320 MiB/s that is 50 ms of writes, and one trim
takes a report from the copies, a label lookup, an etcd transaction, a watch event and the work itself.

## Design

The coordinator trims early by the growth expected in 60 ms, and polls the copies 128 times per turnover of the journal, every 3 to
40 ms; [full-site.md](full-site.md) has the size of a step. It passes the newest offered point only when the journal exceeds the size itself, because a point that is trimmed
before its last watermark arrives is never offered.

Age uses samples of (elapsed monotonic time, point), 64 per retention period. Time labels would be free, but one clock jump
would delete the history.

## Measurements

`journal_bytes` over `journal_size` as median and maximum, sampled from `group status` for 6 s. 64 MiB, 2 hosts, 2 appliances,
incompressible 64 KiB writes, tmpfs. Single runs on a 32-vCPU machine shared with builds and tests (load average 30 to 100), so
small differences mean nothing. An asterisk marks a run in which the hosts overflowed.

| Variant | 128 MiB/s | 320 MiB/s | 640 MiB/s | Closed loop |
|---|---|---|---|---|
| Prediction only | 0.94, 1.00 | 1.00, 1.17 | | 1.43, 2.09; in later runs 1.94, 4.59 |
| A: copies delay appends while the group's log above the trim point exceeds the size | 0.94, 0.99 | 1.06, 1.17* | 1.07, 1.17* | 1.06, 1.27* |
| A, and more headroom after each late trim | 0.90, 1.01 | 0.83, 1.36 | 1.28, 2.58* | 1.58, 2.88* |
| That, counting trimmable and unwritten bytes too | 0.92, 0.97 | 0.91, 1.13 | 1.11, 1.44* | 1.19, 1.66* |
| That, with headroom of at most a fifth instead of half | 0.90, 1.00 | 1.13, 1.34* | 1.13, 1.38* | 1.14, 1.44* |
| Adaptive headroom, with the local throttle of [append-backpressure.md](append-backpressure.md) instead of A (the headroom was kept; log limits replaced the throttle) | 0.93, 1.01 | 0.92, 1.17 | 0.97, 1.25* | 0.96, 1.33* |

## What failed

- Variant A alone locked itself at a low rate. Delayed appends lower the measured growth, which lowers the headroom, so each
  round trip to etcd admitted only a few MiB. Hence the headroom now grows whenever a trim came too late, and decays over 2 s.
- The guess for the third row was the backlog of trimmable segments. Counting it changed nothing (1.47, 3.73). The cause was
  batches that were admitted but not yet written, which each measurement of the log forgot.
- A group-wide budget needed a new request field and a timeout for etcd outages, and did no better than the per-stream rule.

## Cost

After a burst that outran trimming, the journal can be as low as half its size until writes refill it. That was preferred to the
overflow that a smaller headroom caused at 320 MiB/s.
