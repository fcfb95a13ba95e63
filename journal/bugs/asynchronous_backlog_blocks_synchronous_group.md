# An asynchronous group's backlog stopped a synchronous group

Found by an independent model tester (`asynchronous_backlog_blocks_synchronous_group.py`).

## Symptom

One group of a host stopped replicating and filled the buffer. The writes of the host's healthy synchronous group then waited, with the health `ok`.

## Cause

A synchronous write waited while the host's buffer was full, whoever had filled it. So did the resync that precedes a session.

## Fix

A synchronous stream that buffers nothing may write and resync regardless. A reserve would not do, because one admitted write can exceed any.

## Test

`test_shared_buffer.py`.

## Cost

The buffer can exceed its size by each synchronous stream's concurrent writes, whose data the NBD server holds anyway. While it is full, such a stream commits one set of writes per round trip.
