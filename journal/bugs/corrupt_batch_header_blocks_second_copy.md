# A corrupt batch header or an unreadable sector of the only copy prevents a second copy

Known from the design of loss markers (`journal/lost-data.md`), and listed by an independent model tester.

## Symptom

The other appliance stayed out of the set until trimming had passed the batch, which can take the whole retention. An unreadable sector also
stopped trimming, so it never joined.

## Cause

A catch-up sends batches, and the index has only their records' locations, not their watermarks, times and state counters. An I/O error
was never taken for damage, so that a passing fault could not turn blocks into loss markers.

## Fix

- Once the catch-up of every other holder has stopped at such a batch, the primary reports the end of its segment, and the coordinator trims
  to there as it does for `journal_size`. No block is lost, because the index still locates the records.
- After three I/O errors, a sole member reads a sector as corrupt if it fails nine times while the disk returns another sector of
  the file. Its records then become loss markers under the existing rules, and its batch headers are trimmed.

## Rejected

Building substitute batches from the index would keep every point. But they would lack the flags that withdraw the points of an old disk,
and the ends of synchronous sessions, so the new copy could offer wrong points.

## Tests

`test_corrupt_batch_header_of_the_only_copy_does_not_prevent_a_second_copy` and `OnlyCopySectorTest`.

## Cost

Before the damaged segment, the group keeps only its kept points and pins.

## Not fixed

A damaged batch header in a segment that is not indexed yet still makes the copy unusable at its next start, since nothing else locates its records.
Its files stay, but even the earlier points are not served (`test_only_copy_with_a_corrupt_header_in_its_last_segment_serves_earlier_points`, expected to
fail). A fix could open the log up to that batch as an old disk, once the operator has declared the rest lost. It was not attempted.
