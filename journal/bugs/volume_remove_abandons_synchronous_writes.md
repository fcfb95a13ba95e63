# `volume remove` abandoned the only copy of a volume

Found by an independent model tester (`volume_remove_abandons_synchronous_writes.py`,
`volume_remove_drops_dead_hosts_last_point.py`, `volume_remove_strips_salvage_image.py`).

## Symptom

The removal of a dead host's volume made its last synchronous writes unreadable, let trimming delete its last point, and took
the volume out of an existing salvage image.

## Cause

It ended the volume at its host's newest point and held nothing. A salvage image of a journal tail has a later point, so the
volume was absent there.

## Fix

If the host offers no new point within 3 s, the removal holds `before-removal-POINT` and the stream's tail.
`VolumeSpec.salvaged_until` keeps the volume in the salvage images that exist at the removal.

## Rejected

Holding at every removal. A running host still has the volume, and each removal under a synchronous load would leave a
salvage image.

## Test

`test_abandoned_content.py`.

## Cost

The volume of a dead host keeps its space for 24 h, and its tail until `salvage delete`.
