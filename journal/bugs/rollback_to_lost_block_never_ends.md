# A restore that met a permanent error never ended

Found by an independent model tester (`rollback_to_lost_block_never_ends.py`, `unreadable_sector_blocks_restore.py`,
`rollback_deadlocks_on_thin_disk.py`).

## Symptom

With a lost block at the target, an unreadable production sector or a full thin disk, the host repeated its round every 500
ms. Production stayed closed, and other rollbacks were refused.

## Cause

Every error was retried. The comparison had to read a block before it overwrote it, and the copy went in offset order.

## Fix

The copier overwrites a slice that it cannot read, and writes to holes only after its scan has freed what it can. A storage
error that lasts 10 s ends the round with the volume and the offset. The coordinator then suspends a rollback, which can
continue to any point, or stops a failback.

At first, a suspended rollback accepted a point that lacked one of its volumes, and listed that overwritten volume as untouched
(`retargeted_rollback_overwrites_untouched_volume.py`). It now refuses such a point, unless its target was lost; then it fails at
its end and names the host.

## Test

`test_rollback_outcome.py` (a lost block and a thin disk), and `rollback_test.cpp`.

## Cost

A rollback whose disk is full for over 10 s needs a second command. A copy onto an empty volume no longer overlaps its
hashing with its transfer. One unreadable sector makes up to 16 MiB cross the link.
