# Stale TCP clients harmed current ones

Found by an independent model tester (`refused_write_disconnects_current_client.py`,
`confirmation_is_ignored_beside_current_client.py`), who was checking earlier fixes.

## Symptom

A refused write closed the current client's connection. `forget_clients=1` had no effect while a current client of the same
address was connected.

## Cause

A first write revoked other connections before its own check. The confirmation skipped every entry with a connection.

## Fix

The check comes first. The confirmation clears a connected entry's staleness unless one of its connections is stale.

## Test

`test_lost_clients.py`.

## Cost

None.
