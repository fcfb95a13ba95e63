# A half-closed reader blocked later writers

Found by an independent model tester (`half_closed_reader_blocks_writers.py`).

## Symptom

A write was unanswered after 45 s.

## Cause

The writer waited for the closed connection's end, which waited for its client to read.

## Fix

A connection that another waits for is closed after `transfer_timeout` without progress.

## Test

`test_lost_clients.py`.

## Cost

The writer still waits for up to 10 s.
