# A backing device behind a link outside /dev was not recorded

Found by reading.

## Symptom

`tidemark-guard-devices` recorded no serial number for such a `path`, and hid an unrelated disk with the same partition table UUID instead.

## Cause

`udevadm` accepts only paths in `/dev` and `/sys`.

## Fix

The script passes it the device's directory in `/sys`.

## Test

`test_device_guards.py`.

## Cost

None.
