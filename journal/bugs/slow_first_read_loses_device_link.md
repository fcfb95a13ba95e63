# A device got no link if its first read took 3 minutes

Found by an independent model tester (`slow_first_read_loses_device_link.py`).

## Symptom

After a boot during an outage, the device was `connected` but never mounted.

## Cause

The splitter held reads until its repair, and udev gave up on the device's only event.

## Fix

The supervisor creates a device only after the export has answered a read.

## Test

`supervisor_test.cpp`.

## Cost

One more round trip per new device.
