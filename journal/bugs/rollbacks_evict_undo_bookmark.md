# The 17th rollback deleted an undo bookmark

Found by an independent model tester (`rollbacks_evict_undo_bookmark.py`).

## Symptom

The second rollback's undo bookmark disappeared before its 24 h ended, without a warning.

## Cause

Maintenance kept 16 automatic bookmarks per cause, whether or not they were still held.

## Fix

Only bookmarks whose hold has ended are deleted. The pins stay bounded by a refusal: while 256 automatic bookmarks are held, a
command that would add one names `bookmark delete`. A failover is never refused. The holds that a restarting splitter makes by
itself keep the limit of 16, since no command could be refused for them.

## Test

`test_many_rollbacks_keep_every_undo_bookmark`, which replaces a test that required the eviction.

## Cost

More pins, and their storage, for up to 24 h.
