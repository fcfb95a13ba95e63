# A resync that arrived after a later one got no hold

Found by a model tester.

## Symptom

Two hosts lost power. One's resync replaced replicated writes, but no bookmark held them, and the health was `ok`.

## Cause

One GSN recorded the held resyncs of all streams. A range is numbered at its host, so the stream with more data to send had the lower start and arrived later.

## Fix

`CoordinatorState.resync_hold_gsns` has one GSN per stream.

## Test

`test_resync_that_arrives_after_a_later_one_is_held`.

## Cost

About 30 bytes of state per stream that has had such a resync. A coordinator of 0.6.0 ignores the field; see [the downgrade](downgrade_repeats_resync_hold.md).

## Open

`test_resync_that_arrives_after_a_later_one_is_held` failed once in a CI run, at a load average of 150. A resync hold existed, but 20 s after the next bookmark no indefinite hold had the replaced writes. The link had been slow for 3 s, and the coordinator considered the other host silent until 1.5 s after that bookmark.
The cause is unknown, and a missing hold would be a product bug. 13 repetitions passed.
