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

## A later failure of the test

The test timed out once in CI, at a load average of 150: a resync hold existed, but no indefinite one had the replaced writes.

The splitter's checkpoint syncs each volume every 10 s. If one falls between the unflushed writes and the power loss, the disk keeps them, the resync replaces nothing,
and no indefinite hold is due. The window is under a second on an idle machine. A pause of 11 s before the power loss gave the same timeout, with every write on the disk.
The failed run's disk was not kept, so this is the cause by its symptom only. The test now reads the disk after the power loss, and repeats the loss until writes are missing.

A wrong guess was that `hold_points_before_resyncs` records a resync without a hold, or with too early a one. It plans the hold from the summary that has the new range, and so the end of the previous one.
The trimmer calls it before it passes that point.
