# Waiting requests took all NBD memory

Found by an independent model tester (`waiting_requests_block_other_groups.py`, `synchronous_writes_block_asynchronous_group.py`).

## Symptom

While 9 synchronous volumes waited for the link, a 256 KiB write to an asynchronous group got no reply.

## Cause

All exports shared 512 MiB, which 8 connections could fill.

## Fix

Each export may have one more request outside that total, from a second budget of the same size. A guarantee per connection was
rejected, because the connections of one export could use it up.

16 stalled exports with requests of 32 MiB used up both budgets. So each group may have one more request outside both. A fixed bound
cannot give that guarantee, because any number of groups can stall, and splitting a request would offer points inside one write.

The 64 MiB that an appliance may forward to a primary had the same flaw, and each group now has one request outside those too.

## Test

`test_resource_limits.py::test_writes_that_wait_for_the_link_leave_memory_for_another_group`;
`test_group_isolation.py`; `recovery_test`:
`FitnessTest.WaitingRequestsOfOneGroupDoNotDelayTheForwardingOfAnother`.

## Cost

The bound is 1 GiB and 32 MiB per group instead of 512 MiB. While the budgets are used up, other groups serve one large request at a
time.
