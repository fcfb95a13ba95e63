# A failover just after a failback got a current volume refused

**Symptom.** A failover followed a failback before the host had opened an epoch. A second failover lacked one volume, so the next failback left it untouched.
The host then refused it as an old disk (`concurrent_commands` 70013210). No data was lost.

**Cause.** Until its next epoch, a restored volume counts as old if its stream has any later record. That included the records of a failover,
which the check of other volumes already ignored.

**Fix.** Both checks compare only a splitter's records. A disk that has missed a failback is still refused by its generation.

**Test.** `RecordsOfAFailoverDoNotMakeARestoredVolumeOld`. The seed runs the same events up to the former refusal, and passes.
