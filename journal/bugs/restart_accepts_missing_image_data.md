# An overlay without its data file rejoins as intact

Found by an independent model tester (`restart_accepts_missing_image_data.py`).

## Symptom

After a restart with a deleted slot file, health was `ok` until the scrub reached the image. The loss of the other copy then gave
EIO.

## Cause

A regression of `discarded_image_delays_catch_up.md`: equal overlays are no longer resent, and opening one checked only its table.

## Fix

Opening an overlay requires each slot file to reach the highest block that the table selects in it.

## Test

`OverlayDamageTest.DataFileThatIsMissingAtTheStartIsNoticedBeforeTheScrub`.

## Cost

None: the table is read anyway.
