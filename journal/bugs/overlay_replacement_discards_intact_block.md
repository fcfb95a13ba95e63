# One corrupt table sector discards an overlay's intact blocks

Found by an independent model tester (`overlay_replacement_discards_intact_block.py`, `drain_discards_damaged_salvage_image.py`).

## Symptom

The repair deleted the overlay, and with it the only intact copy of a block. With one copy, a drain moved none of the overlay and
deleted the original.

## Cause

The first fix of `missing_overlay_overwrites_backup.md` treated a corrupt sector like a missing overlay, and an overlay without a
source did not prevent a deletion.

## Fix

A corrupt sector is rebuilt in place from the other holders, and only the blocks that none has are marked as lost. A write waits
for that repair. No replacement is confirmed while an open image of the primary is damaged.

## Test

`OverlayDamageTest.CorruptTableSectorIsRepairedWithoutDiscardingTheOthers` and
`OnlyCopyWithACorruptTableSectorMovesItsOtherBlocks`.

## Cost

Each write to an image first checks its table sectors, in one more job. A sector's repair takes 64 calls.

**Later.** Since 0.6.0, [child streams](../child-streams.md) replace overlays. The nearest tests are `CorruptBlocksInTheLayersOfBothCopiesAreRepaired` and `OnlyCopyWithACorruptBlockMovesItsOtherBlocks`.
