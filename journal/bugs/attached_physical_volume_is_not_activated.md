# LVM on an attached volume was not activated

Found by an independent model tester (`used_test_image_replaces_production.py`).

## Symptom

After a reboot, a logical volume on an attached device never appeared, so its mount waited.

## Cause

LVM scans a disk only on an `add` event, and the driver announces a connection with `change`.

## Fix

For a physical volume, the udev rule follows that event with an `add`.

## Test

`test_device_guards.py`.

## Cost

None.
