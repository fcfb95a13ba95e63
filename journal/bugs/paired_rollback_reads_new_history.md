# A rollback to an archived point fills the volumes with zeros

## Symptom

A recovery site was replaced by an empty one, and production then moved there. A rollback to an archived point from before the loss reported success, and every volume read as zeros.

## Cause

For a point of the other direction, a host reads the journal, and turns to the archive only after `kTrimmed`. The replaced site's stream had begun a new history.
Until its first trim, it answered for any earlier GSN with an empty image.

## Fix

The primary answers such a host with `kTrimmed` for an unpinned GSN below its first range.

## Test

`test_archived_points_stay_offered_after_their_site_is_replaced`.
