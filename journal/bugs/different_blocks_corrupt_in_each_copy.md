# With a corrupt block in each copy, the group never heals

Found by an independent model tester (`different_blocks_corrupt_in_each_copy.py`, `block_corrupt_in_both_copies.py`).

## Symptom

Both copies were marked as damaged, reads hung for 60 s, and a rebuild could lose a block that one copy had intact.

## Cause

A repair needed the peer's whole span, and only a sole member could accept a loss.

## Fix

A peer with damage in the span sends only the record. Each copy gives a record up by itself once every holder lacks it. Records
are repaired in GSN order, and a peer whose own earlier record awaits repair answers that it is unavailable, so a delta is not
given up for a base that can be repaired.

## Test

`BlockRepairTest.CopiesWithDifferentCorruptBlocksRepairEachOther` and `BlockThatIsCorruptInBothCopiesFailsAlone`.

## Cost

None.
