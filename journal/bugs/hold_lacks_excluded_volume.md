# Automatic bookmarks lacked the volume that they were for

Found by a model tester.

## Symptom

After a failover without a host, `before-resync` and `removal_bookmark` were points of that failover, without the host's volume. Its only hold ended after 24 h, also under a lock.

## Cause

The plan took the group's latest point and only later points of the host. An excluded volume's newest point is earlier. One of three callers had a special case, by host instead of by stream.

## Fix

`hold_stream_contents` serves resyncs, removals, acceptances and repairs. It holds each stream's newest point or excluded final cut, and no point that lacks all of the streams.

## Test

`test_removal_bookmark_has_the_volume_of_an_excluded_host`, `test_resync_bookmark_has_the_volume_of_an_excluded_host` and `HoldHasAStreamThatAFailoverHasExcludedFromItsHostsPoints`.

## Cost

None measured.
