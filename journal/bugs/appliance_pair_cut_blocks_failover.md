# A cut between two appliances stopped all points and the failover

Found by an independent model tester (`appliance_pair_cut_blocks_failover.py`).

## Symptom

The coordinator could not reach one primary, although a third appliance reached both.

## Cause

The election asked only whether the leader was reachable.

## Fix

Ping replies count the peers that an appliance reaches. A recovery coordinator yields to an appliance that has reached more for 5
s, and its copies report the cut. A backup that its primary cannot reach for 60 s is replaced.

## Test

The scenario `appliance_pair_cut`.

## Cost

None measured. A cut after which no appliance reaches every primary still stops the points.
That remains open: `test_incomplete_isolation.py::test_points_continue_if_no_appliance_reaches_every_primary` is an expected
failure. It cuts two pairs of four appliances, and passes with only one cut.
