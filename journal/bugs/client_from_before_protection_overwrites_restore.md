# A client from before the protection was forgotten

Found by an independent model tester (`client_from_before_protection_overwrites_restore.py`).

## Symptom

An idle QEMU lost its connection in a restart before `group create`, and later wrote its cache over a failback.

## Cause

The clients of an unprotected volume were not stored.

## Fix

They are stored whenever the volume has a state.

## Test

`test_lost_clients.py`.

## Cost

A connection to an unprotected volume waits for a store of its state.
