# `rollback --volume` was never cancelled while a host was dead

Found by an independent model tester (`partial_rollback_hangs_with_silent_host.py`).

## Symptom

It stayed in the phase `prepare` for as long as another volume had a load.

## Cause

Any change of the group's backlog counted as progress toward the undo point.

## Fix

Progress is a newer point, or a change in the backlog of the streams that cover nothing new, while no host is silent.

## Test

`test_rollback_outcome.py::test_rollback_of_some_volumes_is_cancelled_by_a_dead_host_despite_a_load`.

## Cost

None.
