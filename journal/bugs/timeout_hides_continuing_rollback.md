# A rollback reports a timeout, and then overwrites production

Found by a model tester.

## Symptom

After a stall of the coordinator, `rollback` exited with `timeout: no reply from node=...`. Production was rolled back afterwards.

## Cause

A failed ping of the forwarding appliance returned `kTimeout`. Only `kUnavailable` was repeated, or got the advice that the command may have begun, and that only for destructive, repeatable commands.

## Fix

Silence is `kUnavailable`, so a repeatable command is routed again. Every change that ends with `kUnavailable` after it may have reached a handler says that its outcome is unknown (`report_unknown_outcome`), also across directions.

## Test

`test_rollback_that_continues_after_a_stall_is_not_reported_as_failed`.

## Cost

A handler's own `kUnavailable` cannot be told from a lost connection, so it gets that advice too.
