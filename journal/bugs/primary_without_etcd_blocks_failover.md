# An appliance without etcd kept its roles

Found by an independent model tester (`primary_without_etcd_blocks_failover.py`, `backup_without_etcd_is_unreported.py`).

## Symptom

With the primary cut off from etcd, `failover` served nothing. With the backup cut off, the health stayed `ok` while its journal
grew without a bound.

## Cause

Only the election of coordinators knew whether an appliance reaches etcd.

## Fix

`Membership::is_fit` defines fitness once: alive, in contact with etcd, and with a working disk. A backup takes over from a
primary without etcd. An unfit appliance takes no role, gets no copy, reports its copies as not in sync, and loses them to another
appliance after 30 s. Until then it stays in the in-sync set, because its disk still protects the writes. Contact with etcd is
judged against the other appliances, so an outage of etcd moves nothing.

A failover whose volumes are not served within a minute now fails instead of warning. The group stays failed over.

## Test

`test_appliance_fitness.py`, `FitnessTest` in `recovery_test`, and the scenarios `unfit_appliance` and `unserved_failover`. The scenario
`failover_readiness` had expected that a failover is impossible in this case, and now expects it to be possible.

## Cost

A rebuild follows a cut of over 30 s.
