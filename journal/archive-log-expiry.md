# Expiring a log that no snapshot point reaches

## Problem

An archived log expires only below the floor, which is a stored snapshot of an offered point. A model tester found two cases without one:
a [passive direction](bugs/passive_direction_log_never_expires.md), which has no new point, and a [full directory](bugs/burst_fills_archive_directory.md), whose uploads never reach the latest point.
The rejected options were judged from the code, and were not built.

## The passive direction

| Option | Result |
|---|---|
| Upload nothing while passive | Cheapest, but every switchover would need a new base, and its first points would not restore until that is stored. |
| Let the floor follow the newest label | It would also cover a silent host. But a direction that was never active would need a definition without points, the last point would need an exception from expiry, and hourly snapshots of no point would stay for `archive_retention`. |
| **Let each stream supersede its own log** | Chosen. It needs no definition, and one optional field in the snapshot. Release 0.6.0 sees a gap without points. |

The field is needed because the ranges cannot tell such an interval from a real gap, whose ranges the journal may have trimmed.
The snapshot is of the log's end one interval earlier, so that a watermark which follows its records cannot lose a point. By then the journal has usually trimmed that image, so the changed blocks are downloaded.

**Wrong guess.** The test first expected every log after a switchover to expire. The one that crosses into the new generation stays, because it can hold a final cut. It ends at the first snapshot.

## The full directory

| Option | Result |
|---|---|
| Drop the log after the last snapshot | It needs no space, but deletes the newest restorable points. |
| Reserve a stream's own need times the number of streams | Written first, and dropped: one busy stream of 40 would reserve 40 hours of its writes. |
| **Reserve the sum of the streams' needs** | Chosen. The coordinator passes them on. Each includes up to 64 MiB for the delay of that report. |

**Wrong guess.** The reserve and the snapshot point alone left the test failing: both snapshots were stored, and 248 MiB stayed. The burst's logs had been merged into one, which contained the new floor.
Merges now pause once the space limits an upload. A stream that is far ahead of the others can still keep a merged log until they have passed it.

**Second failure.** A read of the journal exceeds its limit by one batch, which left 31.6 MiB for a snapshot of 32 MiB. The upload now drops that batch, and the reserve has 1/16 more for the index.

A full snapshot that would not fit is written as an incremental one. Each upload and snapshot costs one `statvfs`.

## Sharing the space

The test has a directory of 80 MiB, and two hosts that write 1 MiB and 4 MiB at a time. Nothing expires above the lower coverage, and the slower host's log took the space.

| Option | Result |
|---|---|
| A stream waits while one with a lower coverage reports a full store | Built. It stopped for good after the first expiry: the slower stream had taken 43 MiB within a second, before any report. |
| A stream leaves as much space as its log above the lowest coverage takes | Built. It stopped after three expiries, with 23 MiB free: an upload could use a third of its share, which was 2.4 MiB, and a batch had 4 MiB. |
| **The same, and an upload gives up only the space by which it enlarges the snapshot** | Chosen. A snapshot that has the size of its volumes grows no further. |

Each expiry takes about 20 s in that test, for two definitions, the retention and two deletion passes.

For several groups, each appliance adds the reserves of all their streams (`test_store_that_several_groups_have_filled_resumes`). The coordinators' reports alone came too late:
three groups filled the file system within a second, and one of three runs did not finish. A primary now sets its own reserve, with the upload in progress, before each upload. That omits the groups without a copy on it, and the other direction.
A file per stream with its reserve would reach those, but every upload would then list them all.
