# No step makes the copies usable with a restored etcd

Found by an independent model tester (`restored_etcd_locks_out_recovery_site.py`).

## Symptom

After the operator had accepted the snapshot, copies that had restarted since still refused it, and no failover was possible.

## Cause

A regression of `restored_recovery_etcd_erases_moved_copies.md`: a view above etcd's had no way forward.

## Fix

Such a copy polls every appliance, and the most recent one starts the next view alone. The others catch up from it. A generation
above etcd's is still refused, unless the source site has the later specification.

## Test

`DataRetentionTest.AcceptedOldEtcdContinuesFromTheCopyWithTheLatestView`.

`test_accepted_etcd_from_before_a_failover_offers_points` shows the case that is still open, and is expected to fail.

## Cost

Every registered appliance must answer, or be removed.
