# A flush succeeded after a power loss, because the mode or the configuration said that writes were synced

Found by a model tester.

**Symptom.** A TCP client wrote 200 blocks, its host lost power, and the client's next flush succeeded although all 200 were lost. That happened while `sync` was pending,
during the initial copy of a volume in a synchronous group, after `volume remove`, and after `write_through` was configured without a restart.

**Cause.** A start concluded from the stored mode and the new process's configuration that the previous process had synced its writes. For an unprotected or refused volume, it did not decide at all.

**Fix.** The state file records `syncs_every_write`, and every start of a volume with a state decides from that; see [the design](../recorded-disk-evidence.md).

**Tests.** `test_remote_client_cannot_flush_unsynced_writes_after_a_power_loss`, `WriteIsSyncedWhileTheStateFileClaimsThat`.

**Cost.** One sync of each volume and of its state file when the first sync session begins. After a change to `async`, writes are still synced for one store of the state file.
