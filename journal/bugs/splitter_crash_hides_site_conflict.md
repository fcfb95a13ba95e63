# A splitter's crash right after a late write hid the site conflict

Found by a tester (a model). The fix for [a restart of either site](site_restart_hides_site_conflict.md) had listed it only as a cost.

**Symptom.** After a switchover during a link cut, the old host acknowledged a write, and its splitter was killed at once. When the link returned, there was no conflict, and the old disk was overwritten.
With the kill 6 s later, there was one. By reading, the write is in the salvage image; the tester did not open it.

**Cause.** Only the checkpoints update `last_write_time_us`, up to 5 s after the acknowledgement.

**Fix.** In a group with standby hosts, a write is acknowledged only if it was recorded at most 1 s after a durable write time, or after the sending of a batch that has committed.
No switchover precedes such a batch. The store begins after 0.5 s, so continuous writes do not wait. This replaces the checkpoints' update.

| Rejected by reasoning | Why |
|---|---|
| An unclean stop counts as a write | Every disaster is an unclean stop, and its time is unknown, so each would end in a conflict. |
| A stored upper bound, 1 s ahead | A scripted switchover within 1 s of the disaster would be a conflict. |
| The time in the write log, which costs no sync | A power loss discards it, and keeps the flushed write. |
| A store for every group, also while batches commit | Sparse writes would each wait for a sync in normal operation. |

**Cost.** While nothing commits: two stores of the state file per second and written volume, and one before the first acknowledgement after a pause of 1 s. That one also applies on a site so large that idle hosts send watermarks less often. A write within 1 s of the demotion can
still be missed, which is about the error of the age's report. A failed store fails no write.

| Synchronous writes of one state file in 9 s, counted with `strace` in one run | Before | After |
|---|---|---|
| Link up, 170 writes/s | 15 | 15 |
| Link up, a write every 1.5 s | 6 | 6 |
| Link cut, 170 writes/s | 12 | 30 |
| Link cut, a write every 1.5 s | 6 | 13 |

**Test.** `test_crash_of_the_old_host_does_not_hide_its_first_write_after_the_switchover`, with a kill, a power loss, and no late write.
