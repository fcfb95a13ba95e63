# After a restore, the archive expires nothing for the backup's age

Found by a model tester.

**Symptom.** After the restore of a backup that was 100 s old, with a `retention` of 10 s, the archive took no snapshot point and expired nothing for 100 s.

**Cause.** Snapshot points age by the group's elapsed time, which the restore moved back. Their ages were negative.

**Fix.** A [fork](../archive-forks.md) has snapshot points of its own. Where the log continues although the elapsed time has moved back, as after the loss of etcd alone, the coordinator shifts the stored times, so that the newest one has the age 0.

**Test.** `ExpiryContinuesAfterTheElapsedTimeHasMovedBack`.

**Cost.** The parent of a fork never expires.
