# `rollback --volume` with 3,699 volumes aborted the splitter

Found by an independent model tester (`partial_rollback_of_many_volumes_aborts_splitter.py`).

## Symptom

A check failed because the state exceeded its 8 KiB slot.

## Cause

Each state file stored the ids of all restored volumes.

## Fix

A volume stores only its own id, or 0. A starting splitter merges them.

## Test

`rollback_test.cpp`: `StateOfAVolumeDoesNotGrowWithTheNumberOfRestoredVolumes`.

## Cost

None.
