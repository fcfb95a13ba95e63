# A clone of a partitioned backing disk took production's links

Found by an independent model tester (`clone_of_partitioned_disk_takes_links.sh`).

## Symptom

`mount LABEL=` mounted the clone's partition, whose writes were not replicated.

## Cause

The partition table's UUID no longer hid the clones of a disk with a serial number, and nothing recorded the UUIDs inside its partitions.

## Fix

`tidemark-guard-devices` records those as `partition-UUID`, and udev hides each device that has one. At first they were not in the initramfs, which
activated a clone's LVM volumes. It now has those of physical volumes and md members.

A second tester broke that twice:

- `clone_partition_takes_links`: a clone's partition without a recorded UUID still took the links. Attached volumes and their partitions now have a higher `link_priority`.
- `mirror_peer_is_hidden_at_reboot`: the record of an array's UUID hid its unprotected member, also with whole disks. A member's own UUID is recorded instead. md's
  0.90 metadata has none, so its members [wait for the attached ones](../device-identity.md).

## Test

`test_device_guards.py`.

## Cost

One more probe per partition when the records are updated.
