# A refused failover made a successful rollback exit with 1

Found by an independent model tester (`refused_failover_fails_running_rollback.py`).

## Symptom

Both commands failed, and the rollback completed.

## Cause

The failover ended the running command before it validated its own request, and ignored a recorded result.

## Fix

It validates first. If its commit fails all the same, the running workflow continues. A restore that has already succeeded
gets its recorded result.

## Test

`test_rollback_outcome.py::test_refused_failover_leaves_a_rollback_running`.

## Cost

None.
