# Events, counters and gaps said what was not known

Found by an independent model tester (`events_report_false_recovery.py`, `long_event_loses_outcome.py`,
`counters_fall_while_copy_is_down.py`, `gap_count_misses_trimmed_gap.py`).

## Symptom

`failover_possible` followed the loss of all history. The event of a long command lacked its outcome. Counters fell while a copy
was down. A gap that trimming had passed was called thinned.

## Cause

The state `initializing` dropped every condition, which ended those that had started. The message was cut at its end. The totals
omitted unknown streams. A kept point did not record that a gap followed.

## Fix

While initializing, a condition cannot start but does not end. The arguments are shortened instead of the outcome. Incomplete
totals are null. A kept point records a following gap, and hands that to its predecessor when it is dropped; `point list` calls it
`interrupted`.

## Test

`condition_tracker_test.cpp`, `test_status_verdicts.py` and `test_thinned_gap_is_not_reported_as_mere_thinning`.

## Cost

Some status fields can be null.
