# A stalling successor keeps the sequencer's role

Found by a model tester in the full-size run.

## Symptom

After a power loss, the role went to the guest with the least CPU time and stayed there for 34 s. 28 of 41 seconds had no point.

## Cause

The election ranked by a hash. Every verdict was repeated for 10 s per appliance that was already marked as slow, however clear it was.

## Fix

Candidates are ranked by their measured response time, and [repeated stalls need no confirmation](../slow-sequencer.md#when-writes-wait).

## Test

`test_stalling_successor_is_replaced_as_soon_as_the_first_sequencer`, and the simulation's `stalling_successors` and `slow_candidates`.
