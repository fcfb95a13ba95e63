# A time resolves to a much earlier point after a change of volumes

Found by an independent model tester (`time_after_volume_removal.py`, `time_after_volume_addition.py`).

## Symptom

After `volume remove`, every later time resolved to the start of the range, and `rollback --at TIME` restored that point with exit
status 0. After `volume add` and thinning, a whole journal window of times resolved to the kept point before the addition.

## Cause

A range ends where the required streams change, and `clip_range` gave both cut ends the time of the range's newest point. Time
resolution then asked no stream for labels, and the thinner stored the invented time with a kept point. A trim point got the
newest time too, if the lookup of its label timed out.

## Fix

The specification stores the label of each boundary. An end of a range without its own label is marked, and never used as a label.
Resolution asks every stream of the joined range. The copies report each segment's label with its size, which replaces the
trimmer's lookup and its fallback.

Boundaries from older versions have no label. Resolution ignores the bookmarks and images there, and limits a pin's time to that
of the next point. A time just after such a kept point resolves to the one before it, with the warning about thinning.

## Rejected

Fetching the labels of boundaries from the logs on demand needs no stored field, but holds and the thinner need the label inside a
transaction.

## Test

`test_time_resolution.py`, two cases in `offered_points_test.cpp`, and `PointChecker::check_time_resolution` in the simulation.

## Cost

Up to 20 bytes per added or retired stream in the specification.
