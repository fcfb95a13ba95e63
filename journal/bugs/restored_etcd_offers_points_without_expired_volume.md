# Open: a restored etcd offers expired points without a removed volume

Found by a seed sweep (`random` 43006773 near `de2d630`).

## Symptom

A volume was removed, and its last point expired. Shortly afterwards the operator accepted an older snapshot of the recovery etcd. Points from
before the removal were offered again, and their images lacked that volume. They are offered until they expire again.

## Cause

The merge of the lost specification drops the volume. The trim point is recovered separately, from the floors of the remaining copies, and a
copy's floor follows the trim point only by whole segments.

## Why it is not fixed

No fix was built. Trimming past the volume's `removed_after` in the merge is unsafe: if the volume was removed again since the restore, that
would delete valid history. A snapshot from before the removal has no such value at all. The specification would have to record the trim
point at which it drops a volume, which is a new field.

## Test

`lost_volume_expiry`. `ctest` expects its assertion to fail, as it does in 15 of 16 seeds.

An attempt added `GroupSpec.expired_gsn` as a floor for the trim point. All 13 seeds that finished still failed, so it is not merged.
