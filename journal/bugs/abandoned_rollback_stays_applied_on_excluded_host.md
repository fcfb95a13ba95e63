# An abandoned rollback stayed applied on an excluded host

Found by an independent model tester (`abandoned_rollback_stays_applied_on_excluded_host.py`).

## Symptom

A host finished its part, died, and was excluded by a failover. After the failback it served the rolled-back volume beside
the other host's current data.

## Cause

The host cleared `is_partly_overwritten` when its own round was done.

## Fix

It stores the finished rollback's id, and clears the flag only when its stream's `completed_rollback_id` is the same. That
made the host's second barrier unnecessary. `volume accept --keep recovery` restores the image before an abandoned revert
record. A salvage image omits the volumes whose partial rollback a failover could not undo.

## Failed attempt

At first, a volume that left the group before its host had seen the rollback's success stayed refused
(`removed_volume_is_refused_after_rollback.py`). The confirmation now precedes the release. If no specification has the stream any
more, nothing records the outcome, and a volume that has finished the rollback is served.

## Test

`test_rollback_outcome.py::test_host_that_finished_an_abandoned_rollback_is_refused`, and `volume_trust_test.cpp`.

## Cost

A volume whose stream loses every copy during a rollback is refused also if its host had finished.
