# Joining at the head

This replaces the transfers of [rebuild-under-load.md](rebuild-under-load.md) and [copy-scheduling.md](copy-scheduling.md).

## Problem

A copy entered the in-sync set only when it had everything, so a transfer gained only what it received beyond its stream's writes. After an appliance
was cut off for 40 s, new writes had one copy for up to 91 s, and no rebuild under load finished on separate machines. A queue, a minimum share and a throttle on
appends existed only to make transfers end.

## Where the missing interval lives

| Option | Decision |
|---|---|
| One journal with a missing interval, and a flag on members of the in-sync set | Not built. Every read, revert, repair, delta, election and user of the in-sync set would need a check, and a forgotten one returns zeros. |
| A side log of the new batches, replayed into the copy afterwards | Not built. It writes everything twice, cannot be trimmed, and its replay must outrun the load. |
| **A second journal, the suffix, to which the backfilled copy is attached by hard links** | Chosen. The copy's own journal is always a valid prefix, and `in_sync` keeps its meaning, so no reader changed. |

Checksums include file numbers, so the two journals use disjoint ranges, and segment numbers have one gap per join. The receiver pulls the backfill, so any
holder can serve it, also while the stream has no primary.

A standby stores only a suffix until the placement names it. A short outage therefore costs no rebuild. Its suffix begins where the lost member's log ends,
and not at the head: a suffix alone restores nothing, but with that member's disk it restores everything. A backup that takes over can be ahead of the old
primary's disk, so each copy keeps a summary that it knows to be committed, at most about 100 ms old under load.

Snapshot rounds remain, because the holder trims meanwhile. They now stop at the suffix's start, which bounds them, and the holder retains no log.

The archive supplies only the image at the suffix's start. Rebuilding the log and the pins from it was not built: archived points are served from the archive anyway.

## Slow members

The plan was one commit deadline: replace whichever member a late stream waits for. Under overload every stream is late and waits for some member, so a rule must still tell
a slow appliance from a busy one. `overloaded_site` limits equal disks to two thirds of the load:

| A disk is slow if the stream is 1 s late, and | Seeds without a removal |
|---|---|
| Its sustained latency is 5 times its peer's, as before | 2 of 16 |
| It is twice the peer's highest latency of the last 4 to 8 s | 0 of 8 |
| It is 4 times that | 2 of 8 |
| **As before, and the peer writes 3 times as many bytes per busy second** | 16 of 16 |

The last row includes a stall timeout that grows with the backup's write latency, and blames a link only if replies are far slower than both disks.
`slow_disk` and `slow_enforced_transfer` pass 16 of 16 with it.

The verdict on trimming is deleted: at 75% of a site's capacity it removed healthy copies. The evidence for a slow link and the admission delay stay. They came from runs on
separate machines that the simulation does not reproduce. A scenario that saturated every link was dropped, because pings then fail and the copies leave as unreachable.

Commits now wait for a returning appliance before it has shown that it keeps up. So a lag that begins within 10 s of its join is blamed on it.

## Measurements

`bench/run rebuild-under-load` loses one of four appliances with 14 copies. Both runs shared 32 cores with compilers, and verified a restore.

| Load average | New writes on one copy, s | Lag p99, s | Highest lag, s | Share of the spare capacity | Healthy copies removed |
|---|---|---|---|---|---|
| 177 | 0.74 | 1.0 | 1.3 | 0.79 | 0 |
| 258 | 1.1 | 1.7 | 53.5 | 0.56 | 3 |

The second row also had three gaps from sequencer timeouts. Its logs were not kept, so its highest lag and its removals are not explained.

## Wrong guesses

- The segment pages assumed that the first segment number never falls. A completed suffix then named a page that did not exist, and could not be opened.
- Snapshot chunks had 3 MiB whatever the window. Many backfills with one each in flight filled a receive queue of 0.5 s at 20 MB/s. They now follow the window.
- The completion of a suffix ends its session. On a saturated link the next catch-up timed out and began another suffix: 87 backfills for 14 copies. Commits now wait for that catch-up.
- A standby with an outdated copy first tried a catch-up, which filled its disk in `test_small_earlier_copy_does_not_count_as_room`. It now always begins a suffix.
- The connection table stayed with the suffix's store, so a member that took over directly after its completion had an outdated one.

## A report that did not reproduce

A model tester reported that a standby's backfill never ended after a rollback. Its script was lost. The scenario `standby_restores` rolls back, or fails over and back, before and after
the join and the reassignment, with trimming by size, by age or not at all. 200 of 200 seeds passed: 65 attachments had a revert into the base, and 143 a trimmed suffix. The 8 cases of
`test_standby_copies.py` passed on real processes. No cause was found, and nothing was changed.
