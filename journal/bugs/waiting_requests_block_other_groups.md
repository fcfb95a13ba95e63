# Waiting requests took all NBD memory

Found by an independent model tester (`waiting_requests_block_other_groups.py`, `synchronous_writes_block_asynchronous_group.py`).

## Symptom

While 9 synchronous volumes waited for the link, a 256 KiB write to an asynchronous group got no reply.

## Cause

All exports shared 512 MiB, which 8 connections could fill.

## Fix

Each export may have one more request outside that total, from a second budget of the same size. A guarantee per connection was
rejected, because the connections of one export could use it up.

## Test

`test_resource_limits.py::test_writes_that_wait_for_the_link_leave_memory_for_another_group`.

## Cost

The bound is 1 GiB instead of 512 MiB. While the total is used up, other exports serve one large request at a time. 16 stalled
exports with requests of 32 MiB each still use up both budgets.
That remains open: `test_incomplete_isolation.py::test_maximum_size_writes_of_stalled_exports_leave_memory_for_another_group` is
an expected failure. It uses two connections per export; with one, which sent both requests, the other group's write completed.
