# A late mount was never opened, or lost its state file

Found by an independent model tester (`late_mount_overwrites_state_file.py`, `late_mount_is_never_opened.py`, `late_mount_loses_failback_state.py`,
`missing_mount_blocks_other_volumes.py`).

## Symptom

A volume whose file system was mounted after the start stayed refused, had its state file overwritten, or was restored by a failback below the mount
point.

## Cause

A volume without file and state was protected as a new one, and its state was stored at once with `O_CREAT`.

## Fix

Such a state stays in memory until a restore creates the files, with `O_EXCL`. When either file appears, the volume is opened again.

A failback must still create the files of a replacement host, which looks the same as an absent mount. Refusing both would have broken that procedure.
So the data directory remembers each file's mount point, and a volume whose mount is absent counts as unopened. Without that record, a later mount is
reported as a replaced file.

## Test

`test_volume_paths.py`, `test_volume_isolation.py` and `local_volume_test.cpp`.

## Cost

Two small files per volume in the data directory.
