# A synchronous group acknowledged writes asynchronously after its first switchover

## Symptom

A standby host restarted during a planned switchover. For about 100 ms after its activation, it acknowledged writes that were neither durable nor replicated.

## Cause

A stream that opens an epoch and has never had a sync session acknowledges asynchronously until its first one, which is right for a new volume.
The streams of a first activation have had none either, but the mode is already in force.

## Fix

The streams of a former standby keep holding their writes while the assignment has `awaits_sessions`. A host whose activation record was lost holds them too.

## Test

`ActivationTest.RestartedHostAcknowledgesNothingBeforeItsFirstSession`. The simulation's `standby_disks` found it in 1 of 700 seeds.
