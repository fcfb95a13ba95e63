# A corrupt batch header of the only copy prevents a second copy (open)

Known from the design of loss markers (`journal/lost-data.md`), and listed by an independent model tester.

## Symptom

The other appliance stays out of the set until trimming has passed the batch, which can take the whole retention. The blocks stay
readable once the segment is indexed.

## Cause

A catch-up sends batches, and the index has only their records' locations, not their watermarks, times and state counters.

## Fix

Not fixed. The same fault in an overlay block is; see `corrupt_overlay_evicts_intact_backup.md`. A fix could trim past the batch
while it blocks a second copy, and keep pins for the earlier points, which gives up the points between them.

## Test

`test_corrupt_batch_header_of_the_only_copy_does_not_prevent_a_second_copy`, which is expected to fail.

## Cost

None yet.
