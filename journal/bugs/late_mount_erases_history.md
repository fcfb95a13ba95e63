# Disks that are mounted late are erased

Found by an independent model tester (`late_mount_erases_history.py`, `unmounted_data_directory_loses_history.py`).

## Symptom

Appliances that started on empty mount points began a new history at once. When the intact disks appeared, they had another
history and were erased.

## Cause

An empty directory counted as proof that the disk was lost, and the source site was assumed to have the data.

## Fix

Each appliance that has been in sync records itself as a holder in etcd. When no member is complete, every holder without data
must be declared lost before a new history begins, and also before an outdated copy is salvaged, which had the same effect on a
sole member's disk. A waiting copy reopens its directory every 5 s.

## Rejected

Renaming the old history's directory instead of waiting keeps the bytes, but the coordinator has withdrawn its points by then, so
nothing could use them.

## Test

`DataRetentionTest`, and the simulation's `late_mount` fault.

## Cost

A stream whose every disk is really lost now waits for `copy declare-lost`. One etcd key per copy.
