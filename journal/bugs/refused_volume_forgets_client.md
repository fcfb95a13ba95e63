# A client that detached from a refused disk was forgotten

Found by an independent model tester (`refused_volume_forgets_client.py`).

## Symptom

nbdkit's retry filter detached after the error of a refused volume, reconnected after `volume accept --keep recovery`, and wrote its old cache.

## Cause

A detaching client was kept only if a failover or a restore had refused its write.

## Fix

It is also kept after a failed read or flush, and if the cause is a refused disk or any error of the storage. At first only a failed sync
counted, which a write can precede (`failed_write_forgets_client.py`).

## Test

`test_lost_clients.py` and `test_storage_failures.py`.

## Cost

Such a client must restart after the next restore, even if it has discarded its cache.
