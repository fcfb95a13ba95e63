# A kill during a trim of a block device undid acknowledged writes

Found by an independent model tester (`kill_during_trim_reverts_writes.py`).

## Symptom

120 of 128 MiB held the content from before the last acknowledged write, at both sites.

## Cause

On a block device, `fallocate` discards the range's dirty pages first, also if it then returns `EOPNOTSUPP` or an I/O error.

## Fix

The range is written back first, through a descriptor whose error report does not hide that of the next flush.

## Test

`loop_device_test.cpp`, `FailedZeroingDoesNotDiscardUnsyncedWritesSilently`. It uses a failure instead of a kill, which needs no timing.

## Cost

A trim of recently written blocks of a device waits for their writeback.
