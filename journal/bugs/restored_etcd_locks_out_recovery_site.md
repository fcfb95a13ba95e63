# No step makes the copies usable with a restored etcd

Found by an independent model tester (`restored_etcd_locks_out_recovery_site.py`).

## Symptom

After the operator had accepted the snapshot, copies that had restarted since still refused it, and no failover was possible.

## Cause

A regression of `restored_recovery_etcd_erases_moved_copies.md`: a view above etcd's had no way forward.

## Fix

Such a copy polls every appliance, and the most recent one starts the next view alone. The others catch up from it. A generation
above etcd's waits until the later specification has returned from an appliance or the source site.

## Test

`DataRetentionTest.AcceptedOldEtcdContinuesFromTheCopyWithTheLatestView`.

`test_failover_that_etcd_has_lost_is_served_again` covers a snapshot from before a failover.

## Cost

Every registered appliance must answer, or be removed.

**Later.** Since 0.6.0, [`site recover`](../site-recovery.md) replaces the acceptance of an old etcd, and the unit test is `SiteRecoveryTest.ContinuesFromTheCopyWithTheLatestView`.
