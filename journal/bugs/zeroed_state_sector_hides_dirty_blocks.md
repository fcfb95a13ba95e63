# A lost sector of a state file read as "no marks"

Found by an independent model tester (`zeroed_state_sector_hides_dirty_blocks.py`).

## Symptom

A flushed write was never replicated, later points were inconsistent, and the health was `ok`.

## Cause

Unused sectors of the extent log were zeros, and so was a lost or truncated one.

## Fix

Unused sectors are valid and empty, and the slot stores the size up to which that holds. A clean stop's total of marked bytes is checked too, which
covers a sector with its previous content and files of 0.4.0. Storing the log's end sequence was rejected: it needs a slot write for each new sector,
and a plain power loss could store the slot without the sector.

## Test

`local_volume_test.cpp`, and the simulated fault `lost_marks`.

## Cost

One more sync when the file grows by 64 KiB.
