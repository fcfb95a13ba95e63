# A wrong `state_path` overwrote an existing image

Found by an independent model tester (`state_path_overwrites_foreign_file.py`).

## Symptom

With `path` and `state_path` swapped, the first 16 MiB of the production volume were zeroed, after `--check` had passed.

## Cause

Any content counted as a damaged state file.

## Fix

A file is a state file only if a slot has the magic number, its first log sector is valid, or it can be a torn new one. Otherwise the volume stays
unopened, and `--check` fails.

## Test

`test_volume_paths.py`.

## Cost

A state file that is destroyed entirely must be deleted by hand.

A later tester read that `PATH.cached`, the probe of a volume's page cache, would likewise overwrite a file of that name. A file of another size is now left
alone, and the volume then has no probe.
