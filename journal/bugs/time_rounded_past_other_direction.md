# A time was rounded down past the other direction's points

Found by a model tester.

## Symptom

After two switchovers, `rollback --at TIME` restored a kept point from before the first one, although the other direction offered newer points before that time.

## Cause

The router used one direction's rounded point whenever the other direction answered with an error: for a time in its gap, or because it was down.
The command then went to the active direction with the time, also if the resolution had failed.

## Fix

`select_direction_history` accepts a rounded point of an earlier pair epoch only if the other direction's nearest earlier point precedes it. A command does not reach a direction whose answer was rejected.

## Test

`test_time_is_not_rounded_down_past_points_of_the_other_direction`, and `DirectionResolutionTest`.

## Cost

While the other direction is down, such a time is refused. The error names the point, which still works.
