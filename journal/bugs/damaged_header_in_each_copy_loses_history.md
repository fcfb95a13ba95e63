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

## Later cases

That fix did not cover two copies that both fail to open, damage in adjacent batches, or an unopened copy with the earlier damage. [Frame repair](../frame-repair.md)
has replaced its prefix, and covers them.
