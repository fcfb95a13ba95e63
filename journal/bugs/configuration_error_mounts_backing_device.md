# A backing device or its snapshot was used after a reboot

Found by an independent model tester (`configuration_error_mounts_backing_device.py`, `initramfs_activates_backing_device.py`,
`lvm_snapshot_takes_uuid_link.py`, `late_udev_link_exposes_backing_device.py`).

## Symptom

The application ran on the backing device or a snapshot, and nothing was replicated.

## Cause

The only guard was a udev rule that read the whole configuration. It failed open, knew no link of a later rule and no copy of the
content, and was not in the initramfs.

## Fix

`tidemark-guard-devices` records each backing device's serial number or UUID, and its content's UUID, as files that the rule tests
without a program. The initramfs gets the rule, and the records of devices that it could activate. For any other initramfs, unused
volumes on a backing device are deactivated before the splitter starts. An identifier that a mounted device shares is not
recorded, since hiding a root disk prevents the boot.

## Test

`test_device_guards.py`, with LVM and `initramfs-tools`.

## Cost

Snapshots of a protected volume have no `UUID=` link. Protecting a physical volume or a partitioned disk rebuilds the initramfs
once.
