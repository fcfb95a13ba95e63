# A copy was placed on a nearly full disk

Found by an independent model tester (`placement_ignores_free_space.py`).

## Symptom

A drain chose a nearly full disk over an empty one and never ended. A test image was revoked.

## Cause

Placement compared only traffic, and the coordinator had no report from an appliance without a copy of its group.

## Fix

Ping replies carry the spare space. A replacement goes to an appliance with room for the copy, or else to the one with the most
room, since kept points can still yield there. The balancer uses the same figure.

## Test

The scenario `unusable_spare_disk`.

## Cost

None.

## Open

A new stream is still placed by count, also on an appliance without room for it.
`test_incomplete_isolation.py::test_new_stream_avoids_an_appliance_without_room` is an expected failure.
