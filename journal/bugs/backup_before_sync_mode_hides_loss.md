# A backup from before synchronous mode hid the lost writes

Found by a tester (a model), in the fix for [a host that was down since the backup](restore_loss_unknown_to_idle_host.md).

**Symptom.** The recovery site of an `async` group was backed up. The group changed to `sync`, and its host wrote and crashed. After the restore, a failover lacked that write, without a warning.

**Cause.** The restored stream had no sync session, so the report had no entry in `write_gsns`. The source coordinator took an absent entry for an unchanged one.

**Fix.** An absent entry counts as zero. A coordinator that only lacks a summary causes no false loss, because it compares with the stream's primary before it records one.

**Test.** `test_failover_warns_of_lost_writes_if_the_backup_precedes_synchronous_mode`.
