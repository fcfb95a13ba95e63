# A test image that filled the disk was never revoked

Found by an independent model tester (`test_image_stops_replication.py`).

## Symptom

With a large index, the image's writes and production's appends both stopped, and the image stayed open.

## Cause

Appends stop when the space that trimming and compaction need is gone. Revocation and admission ignored that space, so their lower
threshold was never reached.

## Fix

`compute_usable_bytes` subtracts it for every decision. A disk that its appliance reports as full also counts as exhausted,
whatever compaction might still free.

## Test

`test_resource_limits.py::test_image_that_fills_a_disk_with_a_large_index_is_revoked`.

## Cost

Images and holds are refused and revoked earlier, by four times the largest index.
