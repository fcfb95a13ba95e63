# Storage of held bookmarks evicted the kept points

Found by an independent model tester (`holds_evict_kept_points.py`).

## Symptom

With two holds before each of two overwrites, no kept point remained, and status said both `bytes: 0` and that `thinned_size` was
reached.

## Cause

The coordinator subtracted only the bytes that one other pin held alone. Bytes that two holds shared counted as the kept points'.

## Fix

Each copy measures what its other pins need, and reports only the rest.

## Test

`test_storage_that_holds_share_evicts_no_kept_point`.

## Cost

One pass over the layers' history sizes per report, while the group has another pin.
