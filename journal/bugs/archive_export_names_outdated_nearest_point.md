# `archive export` named a nearest point that omitted a period of production

Found by a model tester.

## Symptom

For a time in a gap of the other direction, the "nearest offered point before" preceded a switchover, although the archive had newer points before that time.

## Cause

The command had its own rule for two directions, which kept only the newest direction's error.

## Fix

It uses `select_direction_history`, as a running site does. That also keeps it from rounding a time down past the other direction's points.

## Test

`test_archive_export_names_the_nearest_point_of_both_directions`.

## Cost

A name whose newer bookmark cannot be restored is refused, where the export used the other direction's older one with a warning. `archive list` shows that one's point.
