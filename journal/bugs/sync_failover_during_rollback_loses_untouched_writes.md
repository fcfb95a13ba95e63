# A failover during a rollback dropped the writes of a host that kept running

Found by an independent model tester (`sync_failover_during_rollback_loses_untouched_writes.py`,
`rollback_drops_sync_writes_of_added_host.py`).

## Symptom

A host whose volumes the target lacked acknowledged ten synchronous writes during the phase `overwrite`. A failover served
none of them.

## Cause

The rollback switched the sync sessions off for the whole group, on the assumption that every host had stopped.

## Fix

It no longer does. A restored stream ends its session before its revert record, and begins none while it is suspended, so its
session end is its content from before the rollback.

## Test

`test_synchronous_floor.py::test_failover_during_a_rollback_has_the_writes_of_a_host_that_kept_running`.

## Cost

None.
