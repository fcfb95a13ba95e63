# A failed writeback was forgotten at the restart, and resynced from

Found by an independent model tester (`failed_sync_is_forgotten.py`, `file_system_shutdown_is_forgotten.py`,
`resync_after_failed_sync_replicates_old_data.py`, `sync_failure_needs_two_restarts.py`).

## Symptom

A client's write and its later flush both succeeded, and both sites lacked the write. Without a restart, a resync replaced the committed write with
the disk's older bytes. The first restart after the repair could fail again.

## Cause

The failure was kept only in memory, and stopped only writes. Evicting the failed pages started more writeback, whose errors went to the next process,
which never opened the volume again.

## Fix

- Each read is followed by a check of the file's writeback error, so not even a read that precedes the failing sync returns older bytes.
- `VOLUME.cache` in `runtime_directory` records the loss in the thread that sees it, and the state file does too if it can. It also records whether
  writes are unsynced, which covers a kill followed by a new mount.
- A start that finds a loss syncs, evicts, and begins a restore generation. A failed sync at a start is recorded likewise, and the open is repeated.
- The resync's range has the gap reason `CACHE_LOSS`, and the recovery site holds the point before it.

Copying the committed blocks back from the journal was rejected: uncommitted writes may be lost too, so the clients must fail anyway.

## Test

`test_storage_failures.py`, `local_durability_test.cpp` and `loop_device_test.cpp`.

## Cost

Reads fail too until the restart. Clients from before it must be restarted, even if the failed pages were not theirs.
