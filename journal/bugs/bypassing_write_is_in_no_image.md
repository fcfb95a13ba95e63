# A write that bypassed the splitter left the health `ok`

Found by an independent model tester (`bypassing_write_is_in_no_image.py`, `repaired_volume_is_refused_at_restart.py`).

## Symptom

Production served a block that `dd` had written, no point had it, and nothing said so. After `verify` had repaired such a block, the next start could
refuse the volume.

## Cause

Locks are advisory, and nothing watched the file. The repair left the block's old hash among the fingerprints and in the write log.

## Fix

inotify reports each close of a writable descriptor, and each open, after which the loop devices are listed. An idle file's modification time is
watched too. The volume is then compared, and a difference stays a reason until `verify` repairs it, also across a restart. The repair discards the
evidence about its blocks.

The difference is not replicated unasked, because it may be an old backup that was copied over the file.

At first, a writer that kept its descriptor open beside a continuous load was noticed only at its close. These were considered, for the packaged
unit, which is not root:

| Means | Result |
|---|---|
| fanotify | Used. Since Linux 5.13 it needs no privilege, and gives the process identifier only for the listener's own events, which is enough. Tried as `nobody` on a file and a device. It reports no store to a mapping, and `io_submit` has no event either. |
| Counting inotify's opens and closes | Used for those two. It lacks the access mode, so the comparisons are silent, and slow down. |
| A lease | Only for regular files of the same owner, and the splitter's own descriptors conflict with it |
| `/proc/*/fd` | Unreadable for other users' processes |
| Device statistics | Count writeback, so the splitter's share is unknown. Tried with 2,000 random 4 KiB writes to 16 MiB: the device counted 1,606 and 1,610 blocks without another writer, and 1,590 and 1,602 with 10 further writes. |
| `O_EXCL`, `flock` | In use already; they stop only programs that ask for them too |

Still unseen beside a load: another machine, another node or a partition of the same device, and a mapping or `io_submit` through a descriptor that is older than
the splitter's process or whose open or lifetime overlaps another program's that is closed again, until it is closed. The opposite choice, an exact count, stayed above
zero when inotify merged two closes, and the comparisons never ended (`closed_reader_keeps_comparisons_running`).

Another machine's write causes no event on this one, so only reading the whole volume finds it. `verify` does that, and can be scheduled. The splitter does not
repeat it unasked, because it reads every copy of every volume.

## Test

`test_volume_paths.py`. Its cases with another device node, and with a mapping beside a reader that is closed, were expected failures, and pass since 0.6.0.

## Cost

A program that opens a volume for writing causes one comparison of its stream, even if it writes nothing. One that keeps it open for reading causes
comparisons for up to a tenth of the time. fanotify adds about 1.2 µs to each write call: 2.1 to 2.4 µs instead of 0.9 to 1.2 µs for 4 KiB into the page cache, in a test program.
