# An appliance without etcd listed only some groups

Found by an independent model tester (`stale_appliance_omits_groups.py`).

## Symptom

`failover --all` left out a group that was created after the first appliance had lost etcd, and exited with 0. `group check` did
not see it either.

## Cause

Only reads at a group's coordinator confirmed the mirror. Lists came from any appliance's mirror unchecked.

## Fix

Every list confirms the mirror first. An unconfirmed one has `list_unconfirmed` and a warning, upon which the client asks an
appliance that reaches etcd. If none does, `--all` refuses, `group check` warns and `tidemark_status_available` is 0.

## Rejected

Refusing the list would hide all status during an outage of etcd.

## Test

`test_stale_appliance.py`.

## Cost

One etcd read per list, and up to 2 s without etcd.
