# Sixteen changes of mode made a failover forget synchronous writes

Found by an independent model tester (`mode_changes_evict_sync_session.py`).

## Symptom

With a dead host, 16 attempts to return to synchronous mode made the failover serve the point at which that host died.

## Cause

A summary keeps 16 sessions, and dropped the only one that the dead host shared.

## Fix

The coordinator records a session in a pin per revision once four newer ones follow it, for as long as it ends after the
newest point and some summary has that revision. The final cut reads both. These pins replace those that kept session ends
from trimming.

## Rejected

One floor for the group. It would be wrong for a failover that excludes one of two dead hosts. An unbounded list in the
summary, which every report carries.

## Test

`test_synchronous_floor.py::test_session_of_a_dead_host_outlasts_many_changes_of_mode`, and `final_cut_test.cpp`.

## Cost

About 16 pins while a host is dead and the mode keeps changing. The group needs a recovery coordinator once in every 12
changes.
