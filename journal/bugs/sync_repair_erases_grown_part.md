# A synchronous splitter's restart erased content that was still being resynced

Found by an independent model tester (`sync_repair_erases_grown_part.py`, `sync_repair_reverts_verified_blocks.py`).

## Symptom

After `volume grow` onto storage with data, or during the repair by `verify`, a restart replaced those blocks of production
with the recovery site's.

## Cause

The repair after a restart assumes that the sync session has everything that a client has seen. These two resyncs mark blocks
inside a session, and production has their only copy.

## Fix

The state file stores the bounds of such content and the highest GSN at that time. The repair leaves them out until the
stream has a range that opened later, which needs the resync to have ended.

## Rejected

A `full_resync_gsn` at the growth. The open session passes it at once, and it would switch the repair off for the whole
volume.

## Test

`test_repair_scope.py`.

## Cost

During such a resync, an old disk is not repaired inside those bounds. A block there that differs from the journal is either content that only production has, or an old disk's.
Nothing records which blocks the resync had reached or clients had written, and a power loss keeps only whole regions. Unless the write log or a digest confirms the marks, the point before the resync is therefore held.
