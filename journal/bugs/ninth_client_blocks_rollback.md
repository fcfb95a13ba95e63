# The ninth client process never exited

Found by an independent model tester (`ninth_client_blocks_rollback.py`).

## Symptom

After nine processes had exited, rollbacks were refused, and after a failback new processes were read-only.

## Cause

Clients beyond eight shared an identity without a process.

## Fix

Up to 48 further processes share an entry that has their identifiers.

## Test

`test_lost_clients.py`.

## Cost

Up to 1.2 KiB of the state slot.
