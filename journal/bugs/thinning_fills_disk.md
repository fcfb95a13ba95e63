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

## A second cause

The script still failed intermittently. A log of every maintenance step showed the least free space just after kept points were dropped. Their 60 MiB count as
reclaimable at once, so trimming resumes. An atomic merge that leaves a debt then lets trimming add 3/4 of what the merge will free, although it frees nothing before its end.
One plan permitted 12.3 MiB of growth beside 4.9 MiB of output, with 11.9 MiB spare. Only incremental merges limited that growth to half the spare space.

`TrimmingAfterAReleasedPinLeavesTheDiskReserve` reproduces this without timing: on a disk of 37 MiB, pin a volume of 16 MiB, overwrite 11 of every 12 pages, release the pin, and keep writing with a log of 512 KiB.
The fix applies the limit to atomic merges too, in `plan_full_merge`, and grants the remaining growth at the merge's end.

| Least free space | Without the fix | With it |
|---|---|---|
| That test, where `disk_full` begins at 592 KiB | 524 KiB, where it stops | 1,508 KiB |
| The script, 6 concurrent pairs of runs | 7.0 to 10.9 MiB | 6.7 to 10.0 MiB |

The script held in all 10 runs without the fix, and shows no gain from it. So its failures may have a further cause. Two candidates from the same log:
the free space is measured only every 20 ms, in which it fell by 14.5 MiB, and one trim can exceed the merge's credit by the whole spare space.

Neither was reproduced. With the fix, the test passed 28 of 30 combinations of a disk of 35 to 48 MiB and a log of 256 KiB to 4 MiB. The other two had a log of 4 MiB on a
disk of 35 or 36 MiB, which the pinned data of about 31 MiB and that log nearly fill by themselves.
