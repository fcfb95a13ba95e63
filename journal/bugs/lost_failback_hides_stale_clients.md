# A restore that lost a failover and its failback forgot the failover's clients

Found by a tester (a model), in the fix for [a restore of all disks](site_recover_forgets_unversioned_clients.md).

**Symptom.** After a backup of the recovery site, the group failed over, a client without `generation` lost its connection, and the group failed back. After the restore and another failover, that client could overwrite newer data.

**Cause.** The coordinator assumed stale clients only if the source site's specification was still failed over.

**Fix.** `SpecHistory.failover_end_revision` records when the recovery site last stopped serving. If that is after the last revision that both sites share, the lost revisions include a failover.
Assuming stale clients after every lost generation needs no field, but would also require confirmations after a lost rollback.

**Limit.** A failback under an earlier release has no such record.

**Test.** `test_client_of_a_lost_failover_is_stale_after_a_lost_failback`.
