# One corrupt block of an image evicts the intact copy

Found by an independent model tester (`corrupt_overlay_evicts_intact_backup.py`, `corrupt_image_block_evicts_intact_copy.py`).

## Symptom

After a restart, the intact backup left the set for good, and the image's reads failed. A corrupt block of an image on the only
copy likewise prevented a second copy.

## Cause

Each restart resent every overlay, the transfer failed on the corrupt block, and the failure counted against the backup. Overlay
damage had no repair but a rebuild.

## Fix

Equal overlays are not resent. A corrupt block is fetched from any holder and verified by the table's checksum. If none has it, it
is marked as lost, and transfers carry that marker.

## Test

`OverlayDamageTest.CorruptBlockEvictsNoCopy` and `CorruptBlockOfTheOnlyCopyDoesNotPreventASecondCopy`.

## Cost

One call per corrupt block.
