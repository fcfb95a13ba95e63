# A salvage image of a journal tail kept every removed volume's space

Found by an independent model tester (`salvage_image_keeps_removed_volumes.py`).

## Symptom

An unrelated removed volume's 16 MiB stayed for 20 times the retention.

## Cause

The image's pin has the point zero, which counted as the oldest needed point of every stream.

## Fix

Such a pin no longer counts. An image keeps the definitions of only its own volumes.

## Test

`test_abandoned_content.py::test_salvage_image_keeps_only_its_own_removed_volumes`.

## Cost

None.
