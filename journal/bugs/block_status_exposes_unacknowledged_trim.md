# Block status showed a trim that could not be acknowledged

Found by an independent model tester (`block_status_exposes_unacknowledged_trim.py`).

## Symptom

`nbdcopy` copied zeros that a synchronous failover then lacked.

## Cause

Only reads waited for undecided writes.

## Fix

A range with an undecided write is reported as data, so the client reads it and waits.

## Test

`test_lost_clients.py`.

## Cost

Coarser block status during synchronous writes.
