# A returning copy's intact block is replaced by a loss marker

Found by an independent model tester (`reboot_makes_corruption_permanent.py`, `catch_up_discards_intact_block.py`).

## Symptom

One flipped bit on the sole member, while the other appliance was down, became `blocks_lost`. The returning copy still had the
block, and was deleted or rebuilt with the marker.

## Cause

Only in-sync copies were asked for repairs, and losses were accepted for the whole journal as soon as the placement's appliances
were up.

## Fix

Every holder is asked, in or outside the set and the placement. An outdated one sends only the record's data, which the record's
checksum verifies; during its rebuild it answers from its previous copy. A loss is accepted for one record, after every holder has
answered that it lacks it.

## Test

`BlockRepairTest.CopyOutsideTheSetSuppliesTheBlock` and `CopyOutsideThePlacementIsAwaited`.

## Cost

A corrupt block waits for a stopped holder, and can stop trimming and a rebuild until that appliance returns, is removed or is
declared lost. Status says so.
