# A client whose waiting write a failover refused was forgotten

Found by an independent model tester (`refused_sync_write_forgets_client.py`).

## Symptom

It disconnected, and after the failback retried that write over the restored data.

## Cause

Only writes that were refused before their admission were recorded.

## Fix

Every write that fails under a refusal is recorded.

## Test

`test_lost_clients.py`.

## Cost

None.
