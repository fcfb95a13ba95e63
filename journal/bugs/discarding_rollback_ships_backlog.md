# `rollback --discard-unreplicated` still waited for the whole backlog

Found by a model tester.

**Symptom.** With 25 MiB of backlog at 256 KiB/s, the rollback entered the phase `overwrite` after 15 s, and stayed there for 100 s with production stopped. The undo bookmark lacked those writes all the same.

**Cause.** The option ended only the coordinator's wait. Each host waited for the commit of its backlog, behind which its revert record is ordered.

**Fix.** A host that still has a backlog 2 s into that phase opens a new epoch. That drops the backlog and marks its blocks dirty, which the rollback already handles as after a crash.

**Test.** `test_rollback_does_not_wait_for_the_discarded_writes`.

**Cost.** None for the restored volumes. A volume of that host that the target point lacks is resynced.

**Open.** The batches that the relays already hold still precede the revert record. At 256 KiB/s, that took 13 to 33 s in three runs, and the tester's case still exceeds its limit of 50 s.
A host with volumes that the rollback does not restore still sends the backlog, because a new epoch would also drop theirs, which the operator has not discarded.
