# Abandoned requests use up the API's connections

Found by a model tester.

## Symptom

A client with a short timeout repeated one waiting request 256 times. The appliance then closed every new connection, and `failover` failed.

## Cause

A connection kept its slot while its handler ran, also after the client had closed it.

## Fix

The handler of a change runs in the server's scope. Its connection ends within 500 ms of the client's disconnection, and the change continues.

## Test

`test_abandoned_requests_leave_connections_for_a_failover`.

## Cost

The connection limit no longer bounds the waiting changes of authorized callers.
