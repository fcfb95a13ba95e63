# The status of a failed-over group hid its risks

## Symptom

After a failover with the link cut, both sites accepted writes, and the status said `lag: 0s` and `failover ready: yes`. When the
recovery site was lost during a failback, the status advised `--keep recovery`, although no copy existed.

## Cause

The status ignored the hosts of a failed-over group. The splitter's refusal assumed that a recovery copy exists.

## Fix

The status names the hosts that have not confirmed the fence; confirmations are stored, because the source site may never report
again. The refusal says so when the stream has no consistent image.

## Test

`test_status_warnings.py`.
