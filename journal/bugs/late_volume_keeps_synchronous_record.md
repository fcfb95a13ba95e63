# A volume that had missed the change to `async` lost a write to the synchronous repair

Found by an independent model tester, in 6 of 6 runs.

**Symptom.** A volume was absent during `set-mode async`, and returned at a start without appliances. After the next restart its reads hung. If the group was
synchronous again by then, the repair undid its acknowledged writes.

**Cause.** The volume was served under another volume's newer record, while its own state file still had the synchronous mode.

**Fix.** A volume takes over a newer asynchronous mode when it is opened. After any change to that mode, its writes wait until its own state file has it.

**Tests.** `test_write_to_a_volume_that_missed_the_change_to_async_survives_a_restart` and `LocalVolumeTest.WriteToMarkedRegionWaitsUntilAsynchronousModeIsStored`.

**Cost.** A volume whose state file fails at that change also refuses writes to regions that are marked already.
