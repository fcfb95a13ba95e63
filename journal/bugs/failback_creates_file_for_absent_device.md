# A failback created a file instead of an absent block device

Found by an independent model tester (`failback_creates_file_for_absent_device.py`).

## Symptom

With a splitter that ran as root, the failback succeeded, `path` became a regular file, and the device kept its old content.

## Cause

A restore creates a missing file, and nothing recorded that the volume was a device.

## Fix

The state file has `is_block_device`, and the host refuses the restore until `path` exists. A state file from before that field gets it at its next
start with the device.

## Test

`test_volume_paths.py`.

## Cost

None.
