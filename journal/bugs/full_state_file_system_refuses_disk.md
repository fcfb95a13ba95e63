# Intact volumes were refused or stayed unopened

Found by an independent model tester (`full_state_file_system_refuses_disk.py`, `unreadable_sector_blocks_volume_at_start.py`,
`missing_direct_io_locks_out_volume.py`).

## Symptom

A start did not serve an intact volume after its btrfs had been full, with one unreadable sector, on a file system without `O_DIRECT`, or with a
changed modification time after a stop without a digest.

## Cause

A store to the write log's mirror that got `SIGBUS` continued in private memory for good, so the mirror later looked like an older file that was put
back. In the other cases, evidence that could not be read counted as an error or as contrary.

## Fix

A failed copy to the mirror leaves its checksum and is repeated. Evidence that stays unreadable on an otherwise readable disk counts as missing.
Uncached reads use the page cache where `O_DIRECT` is rejected. Without a digest, the volume is compared, and the point before its resync is held.

## Test

`volatile_file_test.cpp`, `mirrored_volatile_file_test.cpp`, `local_volume_test.cpp` and `test_storage_failures.py`.

## Cost

After a stop without a digest, an old file that matches its fingerprints and differs only in marked blocks is replicated, as a block device already
was.
