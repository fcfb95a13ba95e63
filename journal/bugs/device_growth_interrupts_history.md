# Open: the growth of a block device leaves a gap

Found by an independent model tester (`device_growth_interrupts_history.py`).

## Symptom

The group had no points while the added part was read: 18 s for 60 GiB.

## Cause

A device has no holes, so its added part must be compared, and a stream with uncompared blocks has no open range.

## Fix

None was built. Zeroing the added part would destroy data that is already there. Copying it inside an open range, while clients still have the old
size, needs a resync that does not close the range.

## Test

`test_volume_paths.py`, as an expected failure.

## Cost

None.
