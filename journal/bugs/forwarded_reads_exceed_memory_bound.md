# Forwarded NBD requests were outside the primary's memory bound

Found by an independent model tester (`forwarded_reads_exceed_memory_bound.py`).

## Symptom

With clients on 7 other appliances, the primary used over 3 GiB.

## Cause

Only the appliance that received a request reserved memory for it.

## Fix

An appliance forwards at most 64 MiB of requests at a time to each other one. A reservation in the primary was not built, because
the replies accumulate after the handler, in the connection's queue.

## Test

`FitnessTest.ForwardedRequestsAreLimitedPerPrimary` in `recovery_test`.

## Cost

The bound grows by 64 MiB per appliance, and by one request per appliance and group. Requests that wait for one stream can delay
those of another stream of its group with the same primary.
