# Withdrawn points stayed listed while uploads failed

Found by a model tester.

## Symptom

`point list` and `bookmark list` offered points that `image open` refused, and `archive export` wrote the old disk's bytes without a warning.

## Cause

The archive learns of a withdrawal with the next upload. The listings added its ranges without subtracting the journal's withdrawn intervals.

## Fix

The site omits those ranges. Without the site, nothing can know the comparison's result, so an export and an imported group warn that the point is provisional, and name the last confirmed one, as a failover does.

## Test

`test_archived_provisional_points.py::test_withdrawn_point_is_not_listed_while_uploads_fail`

## Cost

None.
