# A synchronous `rollback --volume` fills the recovery disks

Found by a model tester.

## Symptom

With 24 MiB available and 32 MiB to restore, it overwrote the volume and never ended. The group's other writes waited too.

## Cause

The check before the overwrite refused only on disks that were already full.

## Fix

After the drain, the coordinator lists the blocks that have changed since the target, and cancels the rollback unless each primary has room for them twice. The second half is for [a failover's undo](failover_lacks_space_for_undo.md).
The volumes' size would refuse most rollbacks of large volumes needlessly, so it serves only to skip the listing.

The check does not see writes after it, blocks that another program has changed on the host, or the changes since a point of the other direction, which no journal lists.

## Test

`test_synchronous_rollback_of_one_volume_does_not_fill_the_disks`

## Cost

The listing prolongs the stop of the restored volumes. Compression and zeros are not counted, so some rollbacks that would fit are refused; they work in asynchronous mode.
