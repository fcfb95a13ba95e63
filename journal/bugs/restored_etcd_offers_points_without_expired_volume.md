# A restored etcd offers expired points without a removed volume

Found by a seed sweep (`random` 43006773 near `de2d630`).

## Symptom

A volume was removed, and its last point expired. Shortly afterwards the operator accepted an older snapshot of the recovery etcd. Points from
before the removal were offered again, and their images lacked that volume. They are offered until they expire again.

## Cause

The merge of the lost specification drops the volume. The trim point is recovered separately, from the floors of the remaining copies, and a
copy's floor follows the trim point only by whole segments.

## Fix

[`site recover`](../site-recovery.md) imports the specification and the retention of one revision together. If the disks were restored too, the
old points are intact. The volume's definition then stays, as removed at the GSN at which the lost specification dropped it.

## Test

`lost_volume_expiry`, which failed in 15 of 16 seeds, and `RestoredPointsKeepAVolumeThatHasExpiredSince`.

An earlier attempt added `GroupSpec.expired_gsn` as a floor for the trim point. All 13 seeds that finished still failed, so it is not merged.
