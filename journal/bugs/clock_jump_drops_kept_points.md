# A forward jump of the clock deleted the kept points

Found by an independent model tester (`clock_jump_drops_kept_points.py`).

## Symptom

With the sequencer's clock 1 h ahead for 3 s, 25 of 26 kept points were deleted.

## Cause

The schedule summed the distances between labels as ages, and every forward step added up.

## Fix

A kept point stores the elapsed time at which it was offered. Its age is the smaller of the ages by labels and by elapsed time.
Labels still decide which points share an interval.

## Rejected

Elapsed time alone would give a backlog's points one time, so the schedule would keep only one of them.

## Test

`KeptPointsTest.AForwardJumpOfTheClockAgesNoPoint`.

## Cost

About 10 bytes per kept point in etcd.
