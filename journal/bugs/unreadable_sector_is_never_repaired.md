# An unreadable sector is never repaired

Found by an independent model tester (`unreadable_sector_is_never_repaired.py`).

## Symptom

The scrub met the sector, the copy closed, reopened and rejoined, and the scrub met it again, without end.

## Cause

Every I/O error was taken for a passing fault of the whole disk.

## Fix

A copy that three I/O errors have closed, each within 5 minutes of the last, asks for a rebuild at its next session. That writes
its data to other files.

## Rejected

Treating EIO as corruption of that extent would let a passing fault of the only copy's disk turn intact blocks into loss markers.
A repair's write of less than a page also has to read the bad sector first.

## Test

`UnreadableSectorTest`.

## Cost

A whole rebuild for one sector, also after three passing errors. For the only copy, see `corrupt_batch_header_blocks_second_copy.md`.
