# A shutdown waited five minutes for an unused array or logical volume

Found while testing the guards with md, and by an independent model tester (`shutdown_waits_for_unused_logical_volume.py`).

## Symptom

With an md array or an LVM volume on an attached device, every shutdown took five minutes, and then detached by force.

## Cause

The shutdown waits until `detach` succeeds. An active array or logical volume holds the device also when nothing uses it.

## Fix

After a failed `detach`, the shutdown stops the unused holders, as the boot does for backing devices. At first that also removed
the snapshot of an origin that was still being written, which corrupted the snapshot (`test_shutdown_corrupts_lvm_snapshot.py`, by an
independent model tester). A snapshot now stays until its origin is gone.

A detach could also fail because udev had the device open for more than 5 s on a loaded machine. It now takes udev's lock first.

## Test

`test_device_guards.py`, whose guest now has `mdadm`.

## Cost

A detach waits up to 20 s for another program's `flock` of the device.
