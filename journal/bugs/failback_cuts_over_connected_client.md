# A failback cut over under a connected client

Found by an independent model tester (`failback_cuts_over_connected_client.py`,
`failback_ignores_clients_of_other_appliances.py`).

## Symptom

With the client on an appliance without a copy, `failback` exited with 0 and the client got EIO.

## Cause

Only holders of copies were asked, and one that did not answer counted as having no client.

## Fix

Every recovery appliance must answer, unless it has been down for 5 s, by when attached devices have moved to another.

## Test

`test_restore_generations.py`.

## Cost

A cutover waits up to 5 s after an appliance's failure.
