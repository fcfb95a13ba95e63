# A bookmark's name changed its meaning with each switchover

Found by a model tester.

## Symptom

A bookmark from a disaster had the name of an older one in the direction that was down. After the next switchover, `rollback` restored the older one.

## Cause

The active direction's bookmark won, in the resolution and in `bookmark hold` and `bookmark delete`.

## Fix

The bookmark with the highest point wins in all of them. A bookmark of an earlier pair epoch is not resolved while a direction that could have a newer one is down.

## Test

`test_bookmark_from_a_disaster_hides_an_older_one_in_both_directions`, and `DirectionResolutionTest`.

## Cost

During the outage of one direction, a bookmark from before the last switchover can need its point instead of its name. The error names the point.
