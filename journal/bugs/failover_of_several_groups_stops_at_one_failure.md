# The question lost warnings, and one bad target stopped all groups

Found by an independent model tester (`failover_of_several_groups_stops_at_one_failure.py`,
`confirmation_drops_rounding_warning.py`, `image_open_omits_earlier_by_seconds.py`).

## Symptom

Without `--yes`, one group whose `--at` did not resolve stopped the failover of all. A rounded time lost its warning in the
question and the result, and `image open` lacked `earlier_by_seconds`.

## Cause

The batch returned at the first error. The question and `image open` kept only a part of the resolution.

## Fix

The question lists such a group as unchanged, and the result as failed. The resolution's warnings are in the question and in the
result.

## Test

`test_group_with_a_bad_target_does_not_stop_the_question_for_the_others` and
`test_time_in_thinned_history_says_how_much_earlier_its_point_is`.

## Cost

None.
