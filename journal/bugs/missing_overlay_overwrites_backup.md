# A missing or old overlay gives wrong bytes, and overwrites the intact copy

Found by an independent model tester (`missing_overlay_overwrites_backup.py`, `deleted_overlay_directory.py`,
`old_overlay_table_overwrites_backup.py`).

## Symptom

A test image or salvage image returned the bytes of its base on both copies, with health `ok`.

## Cause

Nothing recorded which overlays a copy must have, or how recent, and a session copied the primary's over the backup's.

## Fix

The state file lists each overlay with the version of its last write and a revision: the sum of its table sectors' commit counts.
A missing directory or a lower revision makes the overlay incomplete. Reads go to another copy, and the copy pulls a replacement
from a holder that has the version. An incomplete overlay is never a source, and a backup with a lower version becomes incomplete
too.

Overlays of older versions are listed at the first start. See also `upgrade_with_missing_overlay_overwrites_backup.md`.

## Rejected

A digest of the table cannot tell an interrupted flush from damage, and a power loss can interrupt it on both copies. A counter
can: it is higher after the first, and lower after the second.

The first version refused a write to an incomplete overlay after it had recorded the request as applied, so the repeated request
succeeded without its data. `WriteWaitsForTheReplacementOnThePrimary` shows that.

## Test

`OverlayDamageTest`.

## Cost

Opening a copy reads its overlays' tables, 32 KiB per 16 MiB chunk with a write. A flush writes one more sector, within the same
sync.

**Later.** Since 0.6.0, [child streams](../child-streams.md) replace overlays, and the tests are in `ChildDamageTest`.
