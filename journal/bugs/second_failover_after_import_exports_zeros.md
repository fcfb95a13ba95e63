# A second failover after an import exported zeros

Found by a model tester.

## Symptom

The first failover of an imported group omitted a volume, and the second served it. `archive export` of that point wrote zeros for the volume, and exited with 0.

## Cause

The omitted stream's new log began at the zero GSN. The later revert's target was an imported GSN, which lies inside that log as an image of zeros.

## Fix

A log follows a revert to an archived image only if that image is in the same archive. Otherwise the revert's stored target is its own GSN, and a base follows.

In an archive that 0.6.0 has written, such a revert is recognized by a target below the first label of a log from zero. The points until the end of its fetch are then not offered.
Once that log has expired, nothing shows that a snapshot point within the fetch is incomplete.

## Test

`test_archived_image_location.py::test_second_failover_after_an_import_exports_the_volume_that_the_first_omitted`

## Cost

None: the other streams already needed that base.
