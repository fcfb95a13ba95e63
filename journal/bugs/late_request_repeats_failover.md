# A late request failed a group over again after its failback

Found by an independent model tester (`late_request_repeats_failover.py`).

## Symptom

A request waited at a suspended appliance while its caller failed over and back elsewhere, and then ran.

## Cause

The dashboard sent neither a base revision nor an operation id, and the appliance reads the revision only when it receives a
request.

## Fix

Each dialog reads the revision when it opens, and has one operation id. The server also drops a change whose client has already
closed the connection, which covers most callers without the header.

## Test

`test_abandoned_requests.py` and `test_failover_from_an_old_dialog_does_not_follow_a_failback`.

## Cost

A client must not close its side of the connection before the response to a change.
