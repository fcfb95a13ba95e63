# A disk that was replaced during a failback could be overwritten unsaved

Found by the simulation.

## Symptom

In `operator_sequence` seeds 21009371 and 21032628, an old disk was put in between two rounds. Each of its blocks was in the
salvage image or in a cut, but their combination was in no image. The oracle had been loosened to accept that.

## Cause

A restarted splitter proved block by block that its volume was saved.

## Fix

The volume as a whole must equal the salvage image or one of the two cuts. Otherwise it is saved again. The oracle is strict
again.

## Test

`test_failback_saving.py::test_disk_of_saved_and_copied_blocks_is_saved`, and `operator_sequence`.

## Cost

Each splitter restart in the middle of a copy adds a salvage image, of the 32 that a group can have. The check reads the
volume up to three times, and stops at the first difference.
