# Thinning filled a recovery disk

Found by an independent model tester (`thinning_fills_disk.py`).

## Symptom

Bursts of overwrites on disks with the documented room caused `disk_full` events, disk errors and a resync.

## Cause

Trimming moved data to kept points faster than the coordinator dropped them, which is a quarter per 500 ms.

## Fix

A copy with kept points stops trimming while it lacks half of their headroom. The log limit then delays appends until the
coordinator has dropped enough points. Dropping faster was rejected, because another program's brief use of the disk would delete
more history.

At first, a copy that waited alone counted as slow at trimming. It left the set, and its rebuild then filled the disk in 2 of 4 runs.
Such a wait is now reported to the primary, and is no evidence of slowness.

## Test

The scenario `thinning_burst`, in which every seed failed before. `compaction_pacing` runs with thinning again.

## Cost

The lag grows for the seconds that the dropping takes, so a host's buffer can overflow. The script passed 4 of 4 runs, each with 1 to 3
resyncs during its bursts of 96 MB/s.
