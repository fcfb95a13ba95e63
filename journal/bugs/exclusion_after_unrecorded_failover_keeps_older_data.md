# An exclusion after a failover by 0.3.0 kept the older data

## Symptom

`failover --exclude-host` succeeded with a warning, although after any later version's failover it serves the other hosts' newer writes.

## Cause

0.3.0 recorded neither the served cut nor whether the operator had chosen it with `--at`, so neither choice is safe.

## Fix

The command is refused, and names the `--at` for each. After a client has written, it keeps the data and warns, as in every version.

## Test

`FailoverPlannerTest.ExclusionAfterAFailoverWithoutAnyRecordIsRefused`. No test runs the executable of 0.3.0.
