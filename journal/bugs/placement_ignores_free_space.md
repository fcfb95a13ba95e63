# A copy was placed on a nearly full disk

Found by an independent model tester (`placement_ignores_free_space.py`).

## Symptom

A drain chose a nearly full disk over an empty one and never ended. A test image was revoked.

## Cause

Placement compared only traffic, and the coordinator had no report from an appliance without a copy of its group.

New streams were placed by count alone (`new_stream_is_placed_on_full_disk`), and with no fit appliance they got no copy at all.

## Fix

Ping replies carry the disk's capacity. A replacement goes to an appliance with room for the copy, or else to the one with the most
room, since kept points can still yield there. One that could not hold the copy even without its pins gets none, because the
rebuild would fill its disk and stop its other copies. The status then names it. The balancer uses the same figure.

A second tester broke the first version of that rule in two ways. It counted neither the copies that were assigned but not yet written
(`replacements_together_fill_a_disk`), nor an earlier copy that the appliance still had (`returned_copy_is_refused_for_its_own_space`). Both count now, the latter [by its size](small_earlier_copy_counts_as_room.md).

A new stream goes to the appliances with room for its volumes. Sparse volumes can exceed every disk, so a lack of room refuses
nothing: the appliances are ranked by the power of two by which they fall short. Without a fit appliance, the command is refused.

## Test

`test_placement_space.py`, and the scenario `unusable_spare_disk`.

## Cost

A group stays degraded while no appliance has room. `group create` and `volume add` wait up to 2 s for an appliance that has just started.

`test_small_earlier_copy_does_not_count_as_room` failed in 6 of 16 runs although no copy was placed. It took the status's `copies` for the placement, but
that also lists a replaced appliance until the coordinator has seen the replacement in sync. It now checks the disk's free space and the changes of placement.
