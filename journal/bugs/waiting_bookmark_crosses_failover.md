# A waiting bookmark succeeds after a failover, without its writes

Found by a model tester.

## Symptom

`bookmark create` waited during a link cut. After a failover it exited with 0, and the bookmark lacked writes that were acknowledged before the command began.

## Cause

When the next offered range has another term, `capture_point` asks for a new grant. That is right after a change of the sequencer, but a new generation continues from a restored point.

## Fix

The command fails if its grant has a later generation than the group had at the request, or than its reservation.

## Test

`test_waiting_bookmark_fails_if_a_failover_abandons_its_writes`.

## Cost

A bookmark that races a planned failover or a switchover can fail, although those keep every write.
