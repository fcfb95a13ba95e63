# A disk that dropped out after a failback's last round was refused

Found by the simulation's fault `removed_disk`.

## Symptom

A host had reported the last round, and its disk disappeared for a moment before the cutover ended. The intact disk was then refused as partly overwritten.

## Cause

The host repeated the round for the missing file, and recorded the start of an overwrite before it failed to create that file. The coordinator already relied on the earlier report.

## Fix

A state that has finished the round stays finished while its file is missing. The file is checked as at any start when it returns.
A rollback had the same mistake: its success was ignored for a volume that was missing at that moment.

## Test

`restart_test.cpp`, `DiskThatIsAbsentAfterTheLastFailbackRoundIsServedWhenItReturns`.

## Cost

If the disk never returns, it needs `volume accept --keep recovery`, as if it had failed just after the cutover.
