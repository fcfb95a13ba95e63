# A long resync fills disks that have room for its pin

Found by a full-size run, and reproduced in `tidemark-trimming-bench` with the options of the test below.

## Symptom

The disks of 74 MB met the sizing rule: a replica of 25 MB, one pin as large, and a log of 10 MB. They filled 28 times, copies left their sets, and 13 statuses said that a failover was impossible.

## Causes

1. Pins reached 39 MB. Hosts finished their resyncs and overflowed again, and the newest point of each was pinned in every stream, also in those that were in a resync at that point.
2. The [trimming of the gap's log](log_of_a_gap_fills_the_disks.md) freed nothing. That log became backlog, the rate limit excused it as the shrinking of the retained log, and appends refilled it.
3. That trimming began only below the reserve, when compaction already copied nearly full files.

## Fix

Such a pin omits the streams of the hosts that lack its point. A disk that lacks the space for its logs excuses no backlog. The gap's log is trimmed as soon as kept points would be dropped.

| Variant, one seed | Times that a disk filled | Statuses without a ready failover |
|---|---|---|
| Before | 28 | 13 |
| Fix 1 | 40 | 18 |
| 1, and the gap's log always trimmed | 20 | 6 |
| 1 and 2 | 6 | 1 |
| **All three**; two more seeds | **0**; 12, 1 | **0**; 4, 0 |
| All three on 66 MB, where it was 61 and 15 | 0 | 0 |

Over nine seeds, the last column is now 0 in seven, 1 and 4. In four seeds before, it was 10 to 14. Counting the excess backlog as spare space changed nothing.

## Test

`failover_ready_during_long_resync`, `NewestPointOfAHostIsNotPinnedInTheStreamsThatLackIt` and `LogThatHasShrunkIsNotRefilledOnAShortDisk`.

## Cost

The catch-up of [the large case](../short-disks.md) takes 8 s instead of 4. Other hosts' points for `--exclude-host` are thinned sooner. A copy of 0.6.0 still keeps every pin.

## What remains

The resync still does not end under that load: three quarters of the disk are live, and compaction saturates it. With disks twice as fast it ends in under 20 s, as it did before.
Only dropping the group's last point would free that space. A host's own newest point is a second pin, and dropping it would lose that host's newest replicated data if the source site failed.
`resync_ends_on_nearly_full_disks` is expected to fail.
