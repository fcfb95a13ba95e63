# A clean stop removed a host's mismatch from the status

## Symptom

The status showed no mismatch while a host was stopped, although `verify` had reported one.

## Cause

The source coordinator discarded the host's last report at the detach.

## Fix

The host sends its mismatches with `DetachHost`, and `AttachmentRecord` stores them. The first fix kept them in the coordinator's memory, so its successor lacked them.

## Test

`test_mismatch_restart.py`.
