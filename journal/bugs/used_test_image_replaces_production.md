# A test image that had been used passed for production

Found by an independent model tester (`used_test_image_replaces_production.py`).

## Symptom

A logical volume on an image took production's `LABEL=` link. After an image of a btrfs with two members had been mounted and
unmounted, production was mounted with one member of the image, and lost its writes.

## Cause

The rules hid only the image's own device and partitions. Linux keeps one path per btrfs member, and any mount replaces it.

## Fix

udev hides every device-mapper and md device on top of an image. No event follows an unmount, so nothing can restore the btrfs paths in
time: `attach` detaches such an image again if production is attached, and fails for production beside such an image. For
members inside LVM, md or LUKS, see [layered_test_image_joins_production.md](layered_test_image_joins_production.md). It waits for udev to probe the
partitions, which it did not at first (`test_partitioned_btrfs_image_is_not_refused.py`).

## Test

`test_device_guards.py`.

## Cost

An image of a btrfs with several members needs another machine, or detached production volumes.
