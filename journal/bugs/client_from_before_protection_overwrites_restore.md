# A client from before the protection was forgotten

Found by an independent model tester (`client_from_before_protection_overwrites_restore.py`).

## Symptom

An idle QEMU lost its connection in a restart before `group create`, and later wrote its cache over a failback.

## Cause

The clients of an unprotected volume were not stored.

## Fix

They are stored whenever the volume has a state. At first, the sync after a remote client's end, and a clean stop, were still recorded only
in a group, so a later power loss refused new TCP clients (`test_unprotected_tcp_client.py`).

## Test

`test_lost_clients.py`.

## Cost

A connection to an unprotected volume waits for a store of its state.
