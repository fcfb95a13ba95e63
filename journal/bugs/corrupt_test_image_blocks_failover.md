# A corrupt block of a test image makes status deny a failover

Found by an independent model tester (`corrupt_test_image_blocks_failover.py`).

## Symptom

With the other appliance down, status said that no intact copy was left, although the failover worked.

## Cause

An overlay that awaited its repair made the whole copy count as not in sync.

## Fix

That applies only while the set has other members, where it makes the group `degraded` during the repair.

## Test

`OverlayDamageTest.SoleMemberWithACorruptBlockStaysInSync`.

## Cost

None.

**Later.** Since 0.6.0, [child streams](../child-streams.md) replace overlays, and the test is `ChildDamageTest.CorruptBlockLeavesTheParentInSync`.
