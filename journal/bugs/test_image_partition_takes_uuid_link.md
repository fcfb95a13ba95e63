# A test image passed for production

Found by an independent model tester (`test_image_partition_takes_uuid_link.py`, `uuid_lookup_falls_back_to_test_image.py`,
`test_image_joins_production_btrfs.py`).

## Symptom

`mount UUID=` mounted an image, or an image joined production's btrfs. Closing it discarded production's writes.

## Cause

The rule covered no partitions and left the file system's type, and libblkid scans all devices if a link is missing.

## Fix

The rule matches partitions and replaces the type. The package sets `EVALUATE=udev` if `/etc/blkid.conf` is missing.

## Test

`test_device_guards.py`.

## Cost

On the whole machine, `UUID=` finds only devices that udev has linked.
