# A drill passes although the real run would fail

Found by a model tester.

## Symptom

`plan test` succeeded without an available copy, at a bookmark from before a switchover, and at a bookmark older than `maximum_data_loss`. A switchover plan passed its test, stopped production, and was then refused.

## Cause

The test only opened images, and ignored their warnings. Only `plan run` checked the point, and nothing checked a switchover.

## Fix

Both commands call `check_plan_action`: a dry run of the failover, or the readiness of the switchover. `image open` reports `has_unavailable_volumes`, and the limit applies to every point.

## Test

`test_plan_checks.py`.

## Cost

A test with `--at` and `maximum_data_loss` now fails if that point is older. A switchover that is not ready delays the refusal by 10 s.
