# An appliance that was off the link deleted a recreated group

Found by an independent model tester (`stale_directory_releases_recreated_group.py`).

## Symptom

One source appliance lost the link, a group was deleted and created again, and the source etcd was emptied. The splitters released the current group,
and acknowledged synchronous writes without replicating them.

## Cause

The appliance's copy of the recovery site's directory still gave the name to the deleted group, and the new etcd had no tombstone of that one. So it took the
current group for a replaced one. The listing for hosts drew the same conclusion from the same copy.

## Fix

Both now ask the recovery site again, after they have read the group that they would remove, and that site answers after a linearizable read of its etcd.
Tombstones need no confirmation, because they never become false.

## Test

`test_source_etcd_loss.py`.

## Cost

One round trip when a group is replaced without a tombstone, and that needs the link.
