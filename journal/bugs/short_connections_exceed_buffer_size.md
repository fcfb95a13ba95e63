# Short connections retained memory outside `buffer_size`

Found by an independent model tester (`short_connections_exceed_buffer_size.py`).

## Symptom

40,000 writes of 512 bytes, each on a new connection, took 304 MiB with a buffer of 32 MiB.

## Cause

Each payload was a slice of its connection's 256 KiB receive chunk.

## Fix

A connection's first 256 KiB of payloads are copied.

## Test

`test_resource_limits.py::test_short_connections_stay_within_the_buffer_size`.

## Cost

One copy of at most 256 KiB per connection.
