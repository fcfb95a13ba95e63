# A lower `lag_limit` lets `volume remove` pass a lock

Found by a model tester.

## Symptom

With `lag_limit` at 100 ms, a healthy volume of a locked group was removed.

## Cause

A lock exempts a silent host, and silence was measured against `lag_limit`, which the lock does not guard.

## Fix

The host must also be silent for 10 s. Guarding the setting instead would leave groups exposed that were locked with a low limit.

## Test

`test_lower_lag_limit_does_not_let_a_removal_pass_a_lock`.

## Cost

None.
