# A salvage skipped a copy that was about to answer

## Symptom

Both copies had a damaged log and were declared lost. The stream continued from the shorter intact prefix, and lost points that the other one had.

## Cause

A copy that cannot be opened refuses polls while it tries to repair itself. Any refusal of a copy that was declared lost counted as its absence.
One more job in the opening of a copy changed the timing enough to show that.

## Fix

That refusal has its own error code, and the poll waits for it.

## Test

`UnequalPrefixTest.LongestIntactPrefixContinuesTheStream`.
