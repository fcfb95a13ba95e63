# A start without the data disk makes the other copy's corrupt block permanent

Found by an independent model tester (`missing_mount_makes_block_loss_permanent.py`).

## Symptom

`blocks_lost` without consent. When the real disk returned, the loss marker overwrote its intact block.

## Cause

A holder with an empty directory answered that it lacked the block, which counted as proof.

## Fix

A holder whose disk has never been current answers that it is unavailable, so the loss waits for its disk or for `copy
declare-lost`.

## Test

`OverlayDamageTest.CorruptBlockWaitsForADiskThatIsNotMounted`.

## Cost

If a disk is really replaced while the other copy has a corrupt block, the rebuild waits for the operator. Status names the
command.
