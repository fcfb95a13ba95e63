# A volume that was not open hid its lag

Found by the simulation's fault `late_volume`.

## Symptom

A host restarted before its volumes were mounted. The group was not flagged as lagging, although no point had writes that were older than the limit.

## Cause

Only an open volume made the lag unknown after a start, so a stream without one reported no lag.

## Fix

A missing volume does too, until the stream's next range is offered.

## Test

`test_volume_isolation.py`.

## Cost

None.
