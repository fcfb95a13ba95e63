# An NBD connection stops answering when its reader thread starts

Found by a model tester.

## Symptom

At 150,000 writes/s with 20% reads, production connections hung for good. The server still executed their requests. Images and failed-over volumes without TLS did the same.

## Cause

`Socket::start_reader` unregistered the whole descriptor from epoll. A sender that waited for `EPOLLOUT` on a full send buffer then never resumed. The function's precondition, that no wait is pending, was only a comment.

## Fix

`Watch::unregister_events` removes only the named events, and checks that no coroutine waits for them. The reader's start removes only `EPOLLIN`.
The other two callers, `move_to_loop` and `release_descriptor`, remove both events and now pass the same check: a TLS channel moves only between writes, after cancelling its tasks.

## Test

`BlockedSendResumesAfterAReaderHasStarted`, and `test_deep_queues.py`. On 0.6.0 the latter hung for an image and a failed-over volume. Its production case passed there, because libnbd sent too slowly to start a reader.

`tidemark-load --receive-pause` reaches the production case: with 4,000 requests in flight, 20% reads and pauses of 50 ms, 0.6.0 hung in 6 of 6 runs, and the fix in none.
The fault harness runs that load after every healing, and `bench/run deep-queues` on each kind of export.

## Cost

None.
