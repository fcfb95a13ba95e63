# A damaged header of an old segment keeps the journal from opening

Found by a model tester, in the change that [chained the headers' ranges](many_gaps_slow_the_recovery_site.md). It was in no release.

## Symptom

With over 64 gaps and both duplicates of one old header zeroed, the copy did not open. If no other copy did, the only remedy withdrew every point.

## Cause

Opening followed the chain of headers, and returned the first error. That was deliberate, to withdraw no old point silently, but it cost all of them and the replica.

## Fix

A header's ranges are those at the end of the preceding segment, so that segment is replayed instead. If it is corrupt too, only its ranges are lost, with the warning `segment_ranges_unreadable`.

## Test

`CorruptHeaderOfAnOldSegmentCostsAtMostTheRangesOfACorruptPredecessor`, and the tester's script.
