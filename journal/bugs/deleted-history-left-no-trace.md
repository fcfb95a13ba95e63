# Deleted history left no trace

## Symptom

After `--retention 100ms` and then `24h`, `group check` was OK with a window of 1 s. 1,100 failed requests then pushed both commands
out of `event list`.

## Cause

Only `journal_size` could cause a shortfall. All commands shared one limit of 1,000 events.

## Fix

The coordinator records a lowered limit, and warns from the next raise until the earlier window is whole. Warning whenever the window
is shorter than `retention` was rejected: every new group and every raised retention would warn for days. For the same reason, raising
`journal_size` now ends its shortfall warning. Each kind of successful destructive command has its own limit of events.

## Test

`history_deletion_test.cpp`, `test_status_warnings.py`.
