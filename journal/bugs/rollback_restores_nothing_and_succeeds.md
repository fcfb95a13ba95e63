# A rollback that restored no volume exited with 0

Found by an independent model tester (`rollback_restores_nothing_and_succeeds.py`).

## Symptom

Every volume of the point had been removed. The event said that production equalled the point.

## Cause

The rollback accepted a point whose streams were all retired.

## Fix

It refuses that point as a failover does, and its event names the volumes that it left untouched.

## Test

`test_rollback_outcome.py::test_rollback_that_would_restore_nothing_is_refused`.

## Cost

None.
