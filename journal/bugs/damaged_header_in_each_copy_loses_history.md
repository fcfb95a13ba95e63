# With a damaged batch header in each copy, a restart lost every point

Found by an independent model tester (`test_unreadable_sector_with_small_writes.py`).

## Symptom

With 4 KiB writes, every sector of the log has a batch header. After one bad sector in each copy, 85 KB apart, neither copy was
repaired, and after a restart neither opened.

## Cause

- A header was repaired only from a whole span of a current copy. Two copies with damage in the same span refused each other.
- A copy with an unreadable sector in its unindexed log did not open. Its rebuild erased it at once, with the data that the other needed.

## Fix

- A damaged or outdated peer sends its intact prefix of the span. The receiver writes it up to the last frame whose header it already has.
  Of two current copies, only the one with the later damage waits.
- A copy that does not open stays as the previous copy until its rebuild is current, and answers repairs from its valid frames, also those after its damage.
- The primary requests a trim past a damaged header only after a repair has failed.

## Test

`HeaderRepairTest`, `UnindexedSectorTest` and `RepairableHeaderRequestsNoTrim`. The tester's script passes with corrupt and with unreadable sectors, in either order.

## Cost

The rebuild of such a copy takes twice its space if that is available. Each repair request to it scans its unindexed log.

## Open

- If neither copy opens, as after a restart of both before the repair, neither is repaired: only an open journal records damage and
  requests repairs. `CopiesThatBothFailToOpenRepairEachOther` is expected to fail. The next step is to answer with
  `read_unopened_repair_data` outside a rebuild too, and to let a copy request the batches after its intact position and apply them with `rewrite_span_prefix`.
- If the unopened copy has the earlier damage of one span, it supplies records but no header. The group is then trimmed past the
  segment (`history_thinned`), and keeps its held bookmarks and kept points. A reply would have to begin at the receiver's first invalid frame.
- Damage in adjacent batches leaves no common frame to verify a prefix, and is treated like damage of the same batch.

A repair that verifies a peer's batches by the next valid local frame passed the unit tests and one run on real processes. It has had no independent
test, and is not merged.
