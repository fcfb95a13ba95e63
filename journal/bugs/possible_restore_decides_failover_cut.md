# `site recover` guessed whether the disks were restored

Found by a tester and a reviewer (models), in the fix for [unstored writes](unstored_writes_hide_restore_loss.md).

**Symptom.** With one host of a synchronous group down, a failover was wrong in three cases:

- etcd was lost and every appliance restarted. It omitted the other hosts' acknowledged writes.
- Restored appliances started on their restored etcd, which was then emptied. It had one host's write without another's lost one.
- The source site returned after the command, and was lost again before its first report. The result was the same.

**Cause.** The command decided for the whole site from the age of its processes, and from reports that trail the writes.

**Fix.** [Each stream is confirmed by its own host, and the operator decides what no node can know](../possible-restores.md).

**Tests.** `test_failover_after_a_restart_with_an_empty_etcd_has_every_synchronous_write`, the case `emptied` of `test_write_that_the_source_coordinator_has_missed_does_not_make_the_failover_inconsistent`,
and `test_write_after_the_recovery_is_known_without_a_report_of_the_source_site`.
