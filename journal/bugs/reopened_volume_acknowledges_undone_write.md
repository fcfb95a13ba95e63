# The fixes for failed disks had new bugs and remainders

Found by an independent model tester (`reopened_volume_acknowledges_undone_write.py`, `unstored_record_admits_writes.py`,
`evicted_page_refuses_clients.py`, `resync_holds_block_rollback.py`, `retired_volume_blocks_volume_add.py`, `separate_state_path_hides_cache_loss.py`,
`rollback_keeps_foreign_write.py`).

## Symptom

- A waiting synchronous write was undone when its disk returned, and then acknowledged.
- `set-mode sync` succeeded although one state file lacked the mode, and that volume later acknowledged writes alone.
- One evicted page refused clients whose writes were all durable.
- A loop of crashes reached the limit of held bookmarks, and a volume that had left the configuration blocked `volume add GROUP HOST`.
- With the state file on another file system, a lost cache went unnoticed. A rollback kept a reported foreign write. These two were in 0.4.0 too.

## Cause

Reopening equals a crash only if no reply outlives it. One copy of the record suffices only if the others restrict at least as much. The cache record
counted writes, not acknowledgements, and the write log shows only its own file system.

## Fix

A closed volume acknowledges nothing. A record that adds a restriction needs every state file. Clients are refused only if a write was acknowledged
from the cache, and a volume apart from its state file gets its own probe of that cache. A mount identifier was rejected for this, because it changes
with each start of a sandboxed service. These holds are limited to 16, the inventory follows the configuration, and a rollback compares all of a
volume that had another writer.

## Test

`synchronous_repair_test.cpp`, `test_storage_failures.py`, `test_volume_isolation.py`, `test_volume_paths.py` and `test_old_snapshot.py`.

## Cost

A failed state file again prevents a change to synchronous mode and a planned failover. After a kill, an evicted page still refuses the clients of
unflushed writes, because it cannot be told from a new mount.
