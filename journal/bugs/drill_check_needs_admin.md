# An operator's `plan test --at` is refused

Found by a model tester.

## Symptom

The test failed with `this request needs the admin role`. It was a regression of [the drill's checks](drill_passes_where_run_fails.md), and was never released.

## Cause

The test now sends a dry run of the failover, which needed the failover's role.

## Fix

An operator may send that dry run, for its own groups. Ignoring the refusal would let an operator's drill pass where the failover fails.

## Test

`test_operator_runs_a_drill_at_a_bookmark_but_no_failover`.

## Cost

An operator can read a failover's plan, with its connected clients.
