# A partitioned backing disk was not fully hidden

Found by an independent model tester (`disk_without_serial_boots_on_backing_device.py`, `power_loss_activates_new_physical_volume.py`,
`used_test_image_replaces_production.py`).

## Symptom

After a reboot, the application ran on a logical volume of the backing disk if that had no serial number, or if it was partitioned
through the attached device shortly before a power loss. Its partitions also kept their `PARTUUID=` and `PARTLABEL=` links.

## Cause

Only serial numbers and file system UUIDs were recorded, and only a new file system updated the records.

## Fix

The partition table's UUID is recorded too, also when it is created. A partition inside a hidden device loses both links; a backing
device that is itself a partition keeps them. A request that arrives while the records are being updated repeats the update. Deactivating a volume group on a
backing device also removes LVM's record of its activation, which otherwise prevented the next one.

## Test

`test_device_guards.py`.

## Cost

If a backing disk has no serial number, every disk with its partition table UUID is hidden too, unless it is mounted whenever the
records are updated. At first that applied to all backing disks, and hid an unrelated one (`test_shutdown_hides_unrelated_disk.py`).
