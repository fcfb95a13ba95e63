# A second failover after an import exported zeros

Found by a model tester.

## Symptom

The first failover of an imported group omitted a volume, and the second served it. `archive export` of that point wrote zeros for the volume, and exited with 0.

## Cause

The omitted stream's new log began at the zero GSN. The later revert's target was an imported GSN, which lies inside that log as an image of zeros.

## Fix

A log follows a revert to an archived image only if that image is in the same archive. Otherwise the revert's stored target is its own GSN, and a base follows.

## Test

`test_archived_image_location.py::test_second_failover_after_an_import_exports_the_volume_that_the_first_omitted`

## Cost

None: the other streams already needed that base.
