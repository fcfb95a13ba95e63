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

The difference is not replicated unasked, because it may be an old backup that was copied over the file. fanotify would name the writer, but costs an
event for each of the splitter's own writes, and the packaged service may not use it. A writer that keeps its descriptor open beside a continuous load
is noticed only when it closes it.

## Test

`test_volume_paths.py`.

## Cost

A program that opens a volume for writing causes one comparison of its stream, even if it writes nothing.
