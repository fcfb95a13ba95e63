# A short disk stall during a catch-up removed all of an appliance's copies

**Found by** a model, in the full-size run of 6cefa399.

**Symptom.** Appends that took 0.3 to 1.1 s for about a second removed eight copies at once. Their suffixes and backfills added 25 s of lag.

**Cause.** A verdict needs a slower disk and a lag of 1 s. During a catch-up every stream has that lag already, so the second condition tested nothing.

**Fix.** The lag must also be 1.5 times the one with which batches arrived before the disk became slower. A stream that was on time is judged as before.
A preferred primary with a saturated disk also no longer takes its role back, which it did 5 s after it had lost it.

**Tests.** `SlowCopyDetectorTest.EarlierBacklogIsNoEvidenceAgainstADisk`, `CopyRoleTest.PreferredBackupWithASaturatedDiskReplacesOnlyALeavingPrimary`.
