# A stale client read a write that the repair then undid

Found by an independent model tester (`stale_client_reads_before_synchronous_repair.py`).

## Symptom

After a crash of a synchronous host, a stale client read an unacknowledged write, and later the previous content.

## Cause

Only clients that could write waited for the repair.

## Fix

Stale clients wait too. Reads of a fenced volume still do not, because a failover postpones its repair without a limit.

## Test

`test_lost_clients.py`.

## Cost

None.
