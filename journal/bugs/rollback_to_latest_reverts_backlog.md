# A rollback to `latest` reverted the replication backlog

Found by an independent model tester.

## Symptom

`rollback --volume V --at latest`, which `verify` advises, exited with 0 and removed 3 MiB of flushed writes. Only the undo bookmark had them.

## Cause

The plan and the command resolved `latest` before the hosts had drained, and the CLI sent the plan's point.

## Fix

The plan has no target and the intent no point. The transaction that starts the overwrite resolves it, so a new coordinator does the same.
Waiting for a new point before the intent was rejected: it needs a second drain, while clients may still write, and delays every refusal.

## Test

`test_rollback_to_latest_*` in `test_verify.py`.
