# Discarding a backlog blocked the host

Found by a tester, on the programs.

## Symptom

`group discard-backlog` of 4 million scattered requests stopped every client of the host for seconds.

## Cause

The end of an epoch listed every extent of the spilled blocks, and marked each one in three structures, in one turn of the event loop.

## Fix

The bitmap of spilled blocks is merged into that of the dirty ones. The other two structures have had those blocks since they were written.
In the tester's case, another group's longest write then took 0.11 s.

## Test

`DirtyBlocksTest.TakingBlocksOfAnotherSizeLosesNone` checks the merge, and the `spilling` scenario its result. `DiscardedSpillIsNotMarkedExtentByExtent` counts the marks of that turn.

## Cost

None.
