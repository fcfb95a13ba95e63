# An overlay that is missing at the upgrade overwrites the intact copy

Found by an independent model tester (`upgrade_with_missing_overlay_overwrites_backup.py`).

## Symptom

Both copies returned the base's bytes, with health `ok`.

## Cause

A copy of 0.4.0 has no list of overlays, so the backup's overlay counted as uncommitted writes.

## Fix

If a member has an overlay that was never listed and the primary lacks it, the primary's is incomplete, and is replaced from that
member.

## Test

`OverlayDamageTest.OverlayThatIsMissingBeforeItWasListedIsReplaced`.

## Cost

None.

**Later.** Since 0.6.0, [child streams](../child-streams.md) replace overlays, and the tests of the upgrade are in `OverlayUpgradeTest`.
