# A clone of a partitioned backing disk took production's links

Found by an independent model tester (`clone_of_partitioned_disk_takes_links.sh`).

## Symptom

`mount LABEL=` mounted the clone's partition, whose writes were not replicated.

## Cause

The partition table's UUID no longer hid the clones of a disk with a serial number, and nothing recorded the UUIDs inside its partitions.

## Fix

`tidemark-guard-devices` records those as `partition-UUID`, and udev hides each device that has one. They are not in the initramfs, which can still
activate a clone's LVM volumes.

A second tester broke that twice:

- `clone_partition_takes_links`: a clone's partition without a recorded UUID still took the links. Attached volumes and their partitions now have a higher `link_priority`.
- `mirror_peer_is_hidden_at_reboot`: the record of an array's UUID hid its unprotected member, also with whole disks. A member's own UUID is recorded instead. md's
  0.90 metadata has none, so that case remains, by reading.

## Test

`test_device_guards.py`.

## Cost

One more probe per partition when the records are updated.
