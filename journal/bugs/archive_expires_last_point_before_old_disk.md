# The archive expired the last point before an old disk

Found by a model tester.

## Symptom

A host started on an old disk, and was refused for longer than `retention`. `archive export --at latest` then gave an older snapshot point, while the status named the last good one.

## Cause

A provisional point became a snapshot point, and then the floor, although it was withdrawn. The last confirmed point was below that floor.

## Fix

The floor stops before a provisional snapshot point, and a withdrawn one is dropped. Taking no snapshot point during a comparison would be simpler, but a large volume's comparison takes hours, which would then have no hourly points.

## Test

`test_archived_provisional_points.py::test_last_confirmed_point_outlasts_the_retention_of_withdrawn_ones`

## Cost

Expiry pauses if a comparison lasts for longer than `retention`. A point that 0.6.0 has already expired in this way does not return.
