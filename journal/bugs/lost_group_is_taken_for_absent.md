# A group that an empty etcd lacked was taken for deleted

Found by a model tester.

## Symptom

Between the start of an empty recovery etcd and `site recover`, `apply` replaced locked and failed-over groups, `failover --all` succeeded with no group, and
failed-over volumes and test images returned `EIO` and a permanent handshake error.

## Cause

Each of these read only the mirror. Only the routing of a command to a named group consulted the catalogs.

## Fix

`control/catalog/lost_groups.h` decides for all of them. See [the design](../lost-groups-and-restored-sites.md).

## Test

`test_lost_groups.py`.

## Cost

Each creation of a group makes one request to every running recovery appliance. To replace a lost group, recover it and delete it first.
