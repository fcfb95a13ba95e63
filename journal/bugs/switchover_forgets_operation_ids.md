# A request that is repeated after a switchover takes effect again

Found by a model tester.

## Symptom

A repeated `switchover` without `to` moved production back. A repeated `rollback` reverted the writes since the switchover. Both had their first `operation_id`.

## Cause

Each direction has its own command log, and the router sent the repetition to the direction that was active by then.

## Fix

`direction.list`, which the router already asks of both directions, includes the group's command ids. A request whose id only the passive direction has goes there. Copying the log at a switchover was rejected: a takeover or a disaster switchover cannot read it.
If the passive direction's site is down, the repetition is not recognized, and only a base revision stops it.

## Test

`test_repeated_switchover_takes_effect_once`, `test_rollback_that_is_repeated_after_a_switchover_keeps_later_writes`.

## Cost

Up to 6 kB more in each of a paired group's four routing queries.
