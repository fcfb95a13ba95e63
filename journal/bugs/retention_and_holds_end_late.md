# Retention and holds ended late

Found by an independent model tester (`retention_and_holds_end_late.py`).

## Symptom

A lowered retention took effect up to 22 minutes late. A restart of the coordinator gave a hold up to 5 minutes more, each time.

## Cause

The age samples were 1/64 of the previous retention apart. Elapsed time was stored every 5 minutes.

## Fix

Thinning's candidates and the kept points have elapsed times, and serve as finer samples when one is overdue. Elapsed time is
stored every minute, and every 1/64 of the shortest remaining hold.

Not fixed: storage that only a full merge measures can still exceed `thinned_size` ([thinning.md](../thinning.md)).

## Test

`test_lowered_retention_applies_to_the_existing_history` and `test_hold_does_not_start_again_when_the_coordinator_changes`.

## Cost

One etcd write per group and minute, and one per second in the last minute of a hold.

**Later.** [The excess over `thinned_size`](kept_points_exceed_thinned_size.md) is now bounded.
