# An appliance aborted at its descriptor limit

Found by an independent model tester (`descriptor_limit_aborts_appliance.py`).

## Symptom

`terminate called` with `Too many open files`, when bulk traffic rose.

## Cause

The pool of I/O threads caught only `std::system_error`, and a new event loop throws Boost's. A failure to start the first thread
was a failed check.

## Fix

The pool continues with the threads that it has. Without any, the connection fails with an error and is tried again.

## Test

`IoThreadPoolTest.ContinuesWithItsThreadsAtTheDescriptorLimit` in `io_test`.

## Cost

None.
