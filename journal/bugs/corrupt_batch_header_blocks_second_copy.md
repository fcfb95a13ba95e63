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

## A segment that is not indexed yet

Nothing else locates its records, so such damage made the copy count as empty at its next start, and `copy declare-lost` erased the whole history.

The copy still counts as empty, and its files stay until the operator declares it lost. But it tells the other copies where its intact prefix ends.
If that is beyond the best other copy, it discards the rest of its log and is salvaged like an old disk, which withdraws the later points. The same applies to a
damaged segment header, and to a truncated or missing segment.

| Rejected | Why |
|---|---|
| Cutting the log without consent | One flipped bit would erase up to a segment of points, which a restored file brings back. |
| Ranking the prefix by the copy's view | The prefix can end before that view began, and would replace a longer copy. |
| Skipping only the damaged batch | Every later image needs its writes. |

The tests are `DamagedTailTest`, `DamagedLogTest`, `DamagedMemberTest` and the last two of `test_recovery_corrupt_headers.py`. A copy that fails to
open scans its unindexed segments twice. The manifest and the segment headers are [stored twice](only_copy_loses_journal_metadata.md).
