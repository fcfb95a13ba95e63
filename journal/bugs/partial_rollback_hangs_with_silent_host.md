# `rollback --volume` was never cancelled while a host was dead

Found by an independent model tester (`partial_rollback_hangs_with_silent_host.py`).

## Symptom

It stayed in the phase `prepare` for as long as another volume had a load.

## Cause

Any change of the group's backlog counted as progress toward the undo point.

## Fix

Progress is new coverage of the stream that covers least, or new bytes or a smaller backlog of a stream without new coverage.
None counts while a host is silent or a stream is refused.

## Failed attempt

The first fix counted a newer point, or any change in the backlog of a stream without new coverage. A second tester showed
that it cancelled a rollback whose backlog drained inside another host's gap (`rollback_is_cancelled_while_backlog_drains.py`),
and waited for a refused stream whose backlog grew (`partial_rollback_hangs_with_refused_volume.py`).

## Test

`test_rollback_outcome.py`: the tests of a load, and of a backlog inside a gap.

## Cost

None.
