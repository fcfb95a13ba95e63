# One start without the current disk got it refused

Found by an independent model tester (`absent_disk_discards_write_log.py`).

## Symptom

A splitter was killed under load, and started once with a missing or old disk. The current disk was then refused as old.

## Cause

`STATE_PATH.writes` is up to 50 ms older than the write log in `runtime_directory`. The other disk's file replaced that log, and the returned
file then counted as complete.

## Fix

A replaced log that has uncopied entries is kept in `runtime_directory`, and applies again when its file returns. One is kept per volume, so a
second kill under load on the other disk, followed by a start on a third, still loses it.

## Test

`mirrored_volatile_file_test.cpp` and `test_absent_volumes.py`.

## Cost

Two pages of memory per volume after a restart.
