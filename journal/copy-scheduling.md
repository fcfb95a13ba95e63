# Healing copies under load

[Joining at the head](joining-at-the-head.md) has since replaced the transfers. This replaced the pacing in [rebuild-under-load.md](rebuild-under-load.md).

## Problem

With 0.3.0 on separate machines, at 30,000 writes/s, an appliance that was cut off for 40 s left its group unhealthy for 227 s. It idled
while its copies were rebuilt elsewhere. A disk at 50 MiB/s made a host overflow after 8 s. The balancer turned 2/2/2/2 copies of four
equal streams into 1/1/3/3. Pauses of half a second changed the in-sync sets. Time slices, transfer credits, a doubling delay budget and
three triggers of priority paced each other, and each had been added for one failed run.

## Who yields

| Option | Decision |
|---|---|
| Fair queueing against a configured or calibrated bandwidth, as in Seastar | Not built. One pair of the test machines carried between 63 and 198 MB/s within minutes, so any constant is wrong. |
| A background rate that follows the commit latency | Not built. Until the first slow commit, every transfer has 16 MiB in flight, which stalls the in-sync copies of a slow disk. |
| **A window of background bytes per disk and link, which follows the latency** | Chosen. A queue serves its clients in proportion to their bytes in flight, so weights need no knowledge of the bandwidth. A link's window starts at its minimum. |
| Appends never wait for a transfer | Rejected. A closed-loop load would keep its stream on one copy for ever. |

One rule remains that delays appends, in `TransferShare`. A deficit against 1.25 times the load replaces the three triggers. At 13 s of load
it fires after about 21 s for a transfer at 0.64 times the load, after 65 s at 1.05, and never from 1.25 on. Measuring the deficit against the
enforced share of 2 would have been simpler, but would throttle a long transfer that gains well at 1.5.

The delay budget existed because a backup that trimming had passed was rebuilt from zero. Layers can be sent by GSN interval, so that
backup now receives only the changed blocks, and giving up the log is cheap. The first version still retained the log for a losing
transfer until a batch waited. Behind a slow disk the journal then filled, and the lag rose to 2.2 s for 5 s. Now only a gaining one retains it.

## Slow copies

| Signal | Decision |
|---|---|
| The backup acknowledges later than the primary writes | Rejected: that is true of every backup once a link is saturated, so each burst would cost the second copy. |
| The age of the oldest uncommitted batch | Not enough: flow control keeps the backlog on the host. The batches' time labels include it. |
| Lag, and the lowest of three write times above 150 ms and five times the peer's | Built. It found a slow backup within 2 s, but a slow primary only after 5 s, with a lag of 4.3 s. |
| **Lag, and three of eight writes above 100 ms and five times the peer's** | Chosen. In the next run the lag was 3.0 s. |

With an admission delay of 2 s, a simulated disk at half the load rejoined, took the primary role back and failed again: 3 of 8 seeds broke
the limits of `slow_disk`. One cause was a removal that did not record the delay. The delay now starts at 10 s, and the role stays away for 5 minutes.

`slow_catch_up` then found a cycle. Appends waited for a disk below the load, the released backlog stalled its join for 3 s, and the
next session made appends wait again until a host overflowed. A failed join or enforcement now counts as slow, and that lasts while the transfer is losing.

## Placement

Undoing a reassignment only when the original lacks less than the replacement ignores two costs: the original idles, and the balancer later
moves a whole copy to it. So the original may lack twice as much. The missed bytes are counted uncompressed, which favours the replacement.

The balancer placed streams by their peaks, which decay over 10 minutes or more. Peaks from different times, as after filling hosts one by
one, make equal streams look unequal. That cause is inferred from the rule, and a unit test reproduces the move; the original run was not repeated.
A move now must not worsen the balance of the lowest recent rates. A window of one to two minutes for those delayed needed moves too long.

## The size bound

The seven failing seeds of `rebuild_under_load` ended with a change of primary. A copy that has just caught up can have a larger log, because
it has not re-encoded the same segments. It now takes over voluntarily only when its log is within the stream's limit. The seeds pass, but
other changes have altered their schedules, so the new seeds below are the evidence.

A journal reaches three times its size when etcd has no quorum: no trim commits, and the limits end after 2 s. `oversized_journal` reproduces
that. It is the intended priority, and status now names it. Whether the fault run's 3.0 had this cause or a missing coordinator is not known.

## Measurements

[Performance](figures-0.4.0.md#faults-on-separate-machines) has the method and the table. Its first runs used these changes before the
credits of 42b8bda. The others used a82eb65, the last loss and the runs after the table with the changes up to 2fa4cf9. Before those, one run each at 50,000 writes/s:

| Build | Healthy after a partition of 40 s | Highest lag in it | Highest lag with a slow disk |
|---|---|---|---|
| Scheduler, undone reassignments, incremental rebuilds | 63 s | 3.4 s | 4.3 s |
| Transfers on their own connections, three of eight writes | About 80 s | 1.8 s | 3.0 s |
| Two streams per host, no log for a losing transfer | 22 s | 1.8 s | 2.3 s |

`rebuild_under_load` first failed 1 of 2,000 new seeds, at 1.27 times the size: the backup had compared its log with a limit from a delayed message.
It now needs a message from the last second, and 2,000 further seeds passed.

On a saturated site, equal weights let several transfers each run just below their stream's load, so none ends. Each is passed by the trim
point and starts another incremental round, which also resets its deficit. That led to the queue below.

## The order of transfers

A transfer at rate r gains r minus its stream's load. The trials are single runs at 77,000 writes/s, or 41 MB/s per stream, with one appliance cut
off for 40 s. Plain TCP over three appliances fell from 553 to 437 MB/s meanwhile, so small differences mean nothing.

| Build | Healthy after the return | What a trace showed |
|---|---|---|
| Two transfers per appliance | Over 80 s | The last two shared one pair of machines, at 57 MB/s each. A false verdict of slowness also kept them from being enforced. |
| Four, but one per link below 4 times the load and one per appliance below 1.5; 8 weighted connections instead of 3 in turn | 43 s | Three ended in 11 to 25 s. The fourth waited for its link. |
| The same after a change of compaction, without that false verdict | 46 s | The sources' disks were 70% busy with the snapshots' random reads. |
| Whole files are prefetched | 52 s | Those disks were 40 to 50% busy, and the first copy took 11 s instead of 23. Two transfers stayed at 57 MB/s on idle links. |

57 MB/s is the minimum window divided by 200 ms, TCP's retransmission timeout, while plain TCP carried about 190 MB/s there. Replies come in order, so
one lost packet delayed all of them, and the link's scheduler took that for a queue. It now uses the lowest of three transit times plus the backup's write time.
Without the write time, transfers flooded a slow disk, and `returning_appliance` failed every seed.

All queues use one order, so that admission at two ends cannot deadlock. Three rules came from `slow_catch_up`, whose disk has 3/4 of the load:

- A transfer that appends wait for is never paused. Otherwise the streams delayed their appends one after another.
- A transfer that stays below its minimum share excludes no others from its appliances. It had alternated around 1.1 times its load for two minutes.
- A slow appliance joins only while its replies take under 400 ms. One stream could otherwise keep up just because the others waited.

A transfer can also saturate its source's network interface, which no link's scheduler sees: a move of an 82 MB/s stream overflowed a host. So transfers
yield while a stream of either appliance commits 1 s late.

Sending a layer's files as they are would make every read sequential, but also send their garbage. It was not built.

## Wrong guesses

- An empty snapshot sent a resume token for GSN 0, which a source that had itself been rebuilt refused for ever.
- Some transfers ran at 55 to 65 MB/s, just above their stream's 54 MB/s. Three connections instead of one did not change that, and plain
  TCP with BBR was no faster than with cubic. The senders' socket queues were full, at about 1.5% loss: the path between those two machines
  was the limit. So hosts are now split into streams until every pair of appliances can be used.
