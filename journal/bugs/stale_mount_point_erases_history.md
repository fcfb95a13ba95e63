# Older copies below the mount points truncate the history

Found by an independent model tester (`stale_mount_point_erases_history.py`).

## Symptom

The appliances started once on directories that held older copies. They continued from those without consent, and overwrote the
real disks as these were mounted one at a time.

## Cause

Only a disk without any data needed `copy declare-lost`.

## Fix

A member whose disk precedes the view of the checkpoint or of a commit marker needs it too. A disk that has only lost the end of
its last view continues by itself, as before.

This needs such evidence. An asynchronous stream with several members has no checkpoint of its view, and a reboot clears the
commit markers, so the fix also checkpoints each view once it is established.

## Test

`DataRetentionTest.OlderCopiesBelowTheMountPointsTruncateNothing`.

## Cost

One etcd write per view. Disks that all return from a backup wait for the operator.
