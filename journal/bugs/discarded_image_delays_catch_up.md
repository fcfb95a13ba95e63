# Each restart resends every image, zeros included

Found by an independent model tester (`discarded_image_delays_catch_up.py`, `discarded_test_image_blocks_healing.py`).

## Symptom

With a discarded test image of 4 TiB, a restarted appliance was still catching up after 180 s.

## Cause

A restart forgot whether the overlays were equal, and the transfer read zeros 1 MiB at a time.

## Fix

Each overlay's version is stored, and a session skips those that are equal and exact. Transfers and the scrub take zeros as
ranges. The first script's group is healthy 1 s after the restart.

## Test

`OverlayDamageTest.RestartResendsOnlyTheOverlaysThatDiffer` and `OverlaySetTest.ZerosAreReadAsRanges`.

## Cost

An overlay that was written while the backup was away is still resent whole, and so is each overlay once after the upgrade, and
after a rebuild.

**Later.** Since 0.6.0, [child streams](../child-streams.md) replace overlays, and the tests are `RestartResendsOnlyTheMissedWrites` and `ChildFollowsThePlacementOfItsParentWithItsZeros`.
