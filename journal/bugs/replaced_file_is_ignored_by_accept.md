# Commands used an unlinked file instead of the one at `path`

Found by an independent model tester (`replaced_file_is_ignored_by_accept.py`).

## Symptom

After a backup was moved to a refused volume's path, `volume accept --keep production` served and replicated the unlinked empty file. A failback and
`group create` did the same.

## Cause

A volume never looked at its path again.

## Fix

Each volume compares its paths with its descriptors every second, and before those commands. One that no client can write is opened again. Otherwise
the status reports the difference, and a rollback or a growth is refused.

## Test

`test_volume_paths.py`.

## Cost

A few `statx` calls per volume and second.
