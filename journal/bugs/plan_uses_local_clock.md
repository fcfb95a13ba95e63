# Plans use the command line's clock

Found by a model tester.

## Symptom

With that clock 60 s behind, a test with `maximum_data_loss = "10s"` passed after 25 s without the link, and `plan run --at "3s ago"` served a point that was 63 s old.

## Cause

Both the relative time and the point's age used the local wall clock.

## Fix

Both use the recovery site's clock; see [the relative time's drift](relative_time_drifts.md). While that site still runs 0.6.0, they use the local one.

## Test

`test_plans_ignore_the_clock_of_the_command_line`.

## Cost

One more request per run.
