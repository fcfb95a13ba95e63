# A btrfs inside a test image's LVM could join production

Found by reading.

## Symptom

A btrfs on two logical volumes of a test image could be mounted beside production's, or beside another image's. An md array on an image had
production's links in `/dev/md` and `/dev/disk/by-id`. A loop device on an image was not hidden.

## Cause

The btrfs check ran only in `attach`, saw only NBD devices, and compared an image only with production. The rules did not follow loop devices.

## Fix

The check follows device-mapper, md and loop devices down to the attached ones, and counts each image separately. `attach` also refuses an image
that has the UUID of a layer below a production member. udev repeats the check for each later member, and invalidates the image: any that conflicts with
production, or else the one with the new member. LVM and `dmsetup` return only after that. `mdadm` and `losetup` do not wait for udev, so a mount directly after
them could still mix two images. The supervisor therefore refuses a second image of one volume without `--force`.

udev twice missed the end of `mkfs.btrfs` on a busy machine, and recorded no file system. So the check reads the superblocks of such production
devices itself, if an image has a btrfs with several members. It skips those that are not connected, for which it waited at first
(`image_attach_hangs_on_unrelated_device.sh`, by an independent model tester).

## Test

`test_device_guards.py`. It has no LUKS device, which the check treats like any other of device-mapper.

## Cost

An image that is in use fails its I/O when production's members are activated on the same machine. udev runs one more program per event of a btrfs member.
