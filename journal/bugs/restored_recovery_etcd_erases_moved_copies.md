# A restored recovery etcd is trusted

Found by an independent model tester (`restored_recovery_etcd_erases_moved_copies.py`,
`restored_recovery_etcd_repeats_generation.py`, `restored_recovery_etcd_offers_trimmed_points.py`).

## Symptom

After a restore from a snapshot, appliances deleted the only copies, a failover reused a generation and served another point's
bytes, and trimmed points were offered.

## Cause

Nothing compared etcd with what the appliances had acted on.

## Fix

Each appliance stores the revisions of each group's specification, retention and copy sets, and treats an etcd with a lower one as
unavailable. It compares keys, because heartbeats or the restore itself raise etcd's own revision. A copy also starts no view
while its stored view or generation exceeds etcd's. Deleting `etcd-progress` accepts the old etcd.

`restored_etcd_locks_out_recovery_site.md` describes what follows that.

## Test

`OldEtcdTest`, with and without restarts and a raised revision, and `test_recovery_etcd_restore.py`.

## Cost

A restored etcd stops the recovery site until the operator acts. Up to one small file replacement per second and appliance, and
one per change of a specification.
