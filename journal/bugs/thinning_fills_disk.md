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

## A third and a fourth cause

With a log of every maintenance step and every plan, the script failed in 2 of 3 runs at a load average of 100. In both, the backup's disk filled during one atomic merge.
Its plan divides all of the spare space between its output and trimming, so everything else comes out of the reserve of 8 MiB:

| MiB | First failure | Second failure |
|---|---|---|
| Spare space at the plan | 15.0 | 11.3 |
| The merge's planned output | 5.5 | 4.7 |
| The growth that the plan permits | 7.5 | 5.7 |
| **Unused credit of earlier merges** | 8.4 | 4.7 |
| The layers' actual growth | 13.1 | 6.1 |
| **The log's growth** | 4.0 | 7.0 |

The credit was reset only while no merge was due, and under load one follows another. The log is trimmed to about 3/4 of `journal_size`, and grows to 5/4 while trimming waits.
That difference is the whole reserve of this disk. After the first failure, the copy's suffix filled the disk again, for 23 ms, before its outdated base was deleted. That is unchanged.

Now a merge starts without unused credit, and the spare space excludes the logs' growth. The table has the least free space that either appliance measured, in six rounds of four concurrent runs,
at load averages of 75 to 160:

| Change | Least free space, MiB | Runs with `disk_full` |
|---|---|---|
| None | 1.1 to 6.3 | 1 of 6 |
| Only the credit | 3.8 to 6.4 | 0 of 6 |
| Only the log's growth | 5.1 to 8.5 | 0 of 6 |
| **Both** | 6.4 to 9.9 | 0 of 6 |

In each round, the four runs' counts of `appends_delayed` differed by at most 3. Six more runs with both changes held, with 5.7 to 11.3 MiB by the script's own samples of one disk.
So the reserve is still not a strict bound: one trim can exceed the credit, and the free space is up to 20 ms old. The smaller spare space tolerates less garbage
on a nearly full disk, so compaction copies more there. That cost was not measured.

The tests are `TrimmingDoesNotSpendTheCreditOfAnEarlierMerge` and `SpareSpaceExcludesTheGrowthOfTheLog`; each failed without its change. A variant of `thinning_burst`
with a log of 2 to 8 MiB did not show the log's growth: on each disk size that was tried with and without that change, the results were equal.
