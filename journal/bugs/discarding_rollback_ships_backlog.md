# `rollback --discard-unreplicated` still waited for the whole backlog

Found by a model tester.

**Symptom.** With 25 MiB of backlog at 256 KiB/s, the rollback entered the phase `overwrite` after 15 s, and stayed there for 100 s with production stopped. The undo bookmark lacked those writes all the same.

**Cause.** The option ended only the coordinator's wait. Each host waited for the commit of its backlog, behind which its revert record is ordered.

**Fix.** A host that still has a backlog 2 s into that phase opens a new epoch. That drops the backlog and marks its blocks dirty, which the rollback already handles as after a crash.

**Test.** `test_rollback_does_not_wait_for_the_discarded_writes`.

**Cost.** None for the restored volumes. A volume of that host that the target point lacks is resynced.

## Two further waits

**A host that keeps other volumes** sent its whole backlog first, because a new epoch would also drop theirs. But such a rollback has no revert record. It waited only so that the recovery site's list of changes was complete,
and the state file's marks name the uncommitted blocks too. After 2 s, an asynchronous host now compares its marked regions as well, and goes on. The backlog and its points follow the rollback, and the restored blocks follow them.
With 60 MiB of backlog at 256 KiB/s, the overwrite took 9 s instead of the backlog's 4 minutes, and the other volume's gap was as short as without a backlog.

**The revert record** then still took 13 to 33 s. The first guess was the batches in the relays, but a relay drops those within 2 s of their cancellation. The limiter admits a whole batch of 2 MiB on credit, and the record waited until that
debt was repaid. A relay now charges a revert record without delaying it. Exempting every batch without data was rejected, because the watermarks of many streams can exceed a limit.
From the new epoch to the end of the overwrite took 26 s before and 6.7 s after, in one and two runs; the rest is the comparison under the limit.

**Tests.** `test_rollback_of_one_volume_does_not_wait_for_a_shared_backlog` and `RevertRecordDoesNotWaitForTheBandwidthLimit`.
