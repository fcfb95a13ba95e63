# One flipped bit in an image's metadata erases the history

Found by an independent model tester (`corrupt_image_metadata_erases_history.py`).

## Symptom

After a restart, the only copy reported `history_lost` and erased its intact journal.

## Cause

One overlay's error failed the whole copy's open, a copy that failed to open counted as empty, and an empty stream restarted by
itself.

## Fix

An overlay that fails to open is damaged by itself. A copy that fails to open keeps its files, shows the error in status, and is
replaced only by a running primary or after `copy declare-lost`. A previous copy with a corrupt state file is kept too.

## Test

`OverlayDamageTest.CorruptMetadataOfDifferentImagesIsReplacedBothWays` and `DataRetentionTest.CopyThatFailsToOpenIsNotErased`.

## Cost

None beyond that of `late_mount_erases_history.md`.
