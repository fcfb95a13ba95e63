# Relieving a slow appliance, and backfills under a backlog

## Problem

In the [full-size run](where-the-time-goes.md) of 6cefa399, one recovery machine could receive 185 MB/s and the best 550. It kept an eighth of the copies, so the catch-up after the burst
took 229 s against a limit of 13, and incompressible data reached eight times its rate. Its disk was fast enough, so no verdict on a slow copy applied. In that catch-up the balancer
moved seven primary roles, mostly between healthy appliances, and two copies, at 2 to 5 MB/s.

The simulated figures below are from a temporary driver of the simulation's nodes, in simulated time, with one seed each.

## Finding the slow appliance

| Evidence | Decision |
|---|---|
| A host's backlog grows, by less than it commits (before) | It misses a slow catch-up, and takes copies that commit under half of a burst for an outage. It includes every stream that the send horizon holds. So it named [the wrong appliances](bugs/relief_empties_healthy_appliances.md). |
| The latency of each disk | Not built. The slow machine lacked CPU for its network. |
| A measured capacity per appliance | Not built. Only a saturated appliance shows its capacity, and these guests' changed by the minute. |
| **The share of the time in which a stream lacks credit** | Chosen. Credits keep the queue in front of whatever is slowest, so this covers the disk, the link and the CPU. It costs one counter in the host's report. |

## The change

A move of the primary role lowers only what an appliance sends, and interrupts the stream. So copies that move within seconds now go first, a third of the traffic at once, and
backups before primaries. Their backfill reads from the copy that stays, which it did not if the leaving one was the backup. For large copies the order is as before.

40 streams write 8.2 MB/s to 8 appliances. Seven disks have 7 MB/s. Each row includes the changes to backfills and to the [verdicts](bugs/catch_up_removes_copies.md), which were not separated here.

| Fault, and the eighth disk | Catch-up before; after, s | Copies removed as slow | Changes of a primary |
|---|---|---|---|
| A burst of 2.5 times for 20 s; 2.8 MB/s | 80; 37 | 16; 9 | 6; 5 |
| A link cut of 20 s; 2.6 MB/s | 74; 47 | 16; 5 | 15; 6 |

Not built: letting the leaving copy drop out as soon as its replacement takes the new writes. That would relieve an appliance of a large copy at once, but the group would be
degraded for the hours of the backfill, without a fault.

## Backfills

| Change | Measured alone |
|---|---|
| Yield only while the appliance's own appends take over 100 ms | Four copies of 48 MiB, behind a bandwidth limit that is below the load: the last ends after 2.5 s instead of 3.4. |
| A guaranteed fifth of the append rate, as the size of the one message in flight | No gain in that model, whose single messages of 64 KiB already exceeded the share. In `LateRebuildTest`, with 10 MB/s of appends on a saturated disk, 115 MiB take 60 s; without it they do not finish in 120 s. |
| Four transfers at a time | 24 copies, 8 per appliance: a stream has two copies again after 5.6 s instead of 6.3 on average, but the last after 7.6 s instead of 6.7. Kept for the order: a rebuild no longer shares with moves, nor a short update with whole snapshots. |

The first version took the lower of the two appliances' guaranteed rates, so an empty receiver cancelled a busy holder's. Each now allows the larger of its window and its guarantee.

A waiting transfer has not begun its snapshot, so it keeps its old copy. Suspending a running one for a more urgent one was not built: the holder keeps what a resumed snapshot needs for only 5 minutes.

The wrong guess was that a model at a hundredth of the rates would show the starvation. A message of 64 KiB per round trip is a large share of such a disk.

## What remains

- A relief takes two measurements of 5 s, and then the move. So a catch-up whose limit is 13 s cannot end within twice that beside a machine that is slow from its start.
- A limit lasts 30 minutes. A machine that keeps up with the steady load then gets its copies back, and the next burst finds it again.
- A disk stall of over 2 s still removes the copies of streams that were on time. That bounds their lag to 3 s.

## The full-size run of 895dc6e8

It had other changes too, and faster guests, so its gains cannot be attributed. The catch-up took 20 s after the burst, against a limit of 6.7, and 70 s after the link cut, against 22. The lag's p99 was 1.1 s.

| Open problem | Evidence |
|---|---|
| The catch-up after the cut slows down | The hosts sent 1.4 GB/s for 15 s, and then about 1.0 GB/s for 45 s, with most disks half busy. The cause is unknown. The hosts retransmitted about 1,000 segments/s, and two recovery guests lost up to 2.8 and 4.3 cores to steal time. |
| The largest backlog finishes last | Half of the hosts finished after 42 s. The last averaged 23 MB/s above its write rate, but reached 89 MB/s once it was alone. So no window of a stream set that average. Credits aim at equal rates, and do not consider the backlog. |
| Changes without a fault | In 300 s, 7 copies left their sets as too slow, and 9 primaries changed. |
| Late relief | At the large site, the first copy left a starved appliance after about 85 s. |
| Incompressible data | It reached 106,000 writes/s against a limit of 231,000. Every appliance received 196 to 235 MB/s, the hosts retransmitted as above, and no copy moved in 90 s. A relief needs a target without a backlog or with much less traffic, so probably none qualified. |
| No relief after an overload | At the large site, no copy left a starved appliance in 160 s. Only its busiest copies lagged, and a relief requires a backlog in two thirds of an appliance's traffic. That is the probable cause; it was not reproduced. |

## The cause of the slow catch-up

The samples of that run, in steps of 4 s, show one recovery guest at 206 to 314 MB/s throughout, with 2 cores withheld. The others began at 300 to 500 MB/s, and a second one later fell to 160 to 200.
The steady load was 165 MB/s per appliance, and an even share of the backlog 7 GB. So 85 MB/s of spare capacity needs about 80 s. The streams of the other appliances finished first, which left their disks idle.
Hosts that had finished stayed without a backlog, so the send horizon held nobody. Credits, windows and the spill are not needed to explain it: the last host reached 89 MB/s once its appliances were free.

| Evidence against an appliance | Result |
|---|---|
| The primaries name the copy whose latency or trimming limits them | Finds an appliance that delays only a few streams. Alone, it relieved healthy ones in a simulated catch-up: at its start, every link is saturated. |
| That, and only the appliances whose streams commit the lowest multiple of their writes | **Failed at full size, and was deleted.** It relieved two healthy appliances, partly onto the two starved ones, and those limits then blocked any further relief of this kind. Credits give streams equal rates, so an appliance with busy streams probably looks slow. |
| **The backlogged share of each appliance, and the primaries' reports only while no appliance is mostly backlogged** | Built. |
| Any stream that names it | One stream's noise relieved a healthy appliance in `bench/run slow-appliance`. A third of its backlogged traffic must name it. |
| Any receiver that is not named | `overloaded_site` moved a copy between equal disks in 2 of 16 seeds, because the busier one has the whole queue. Requiring a mostly current receiver still failed 7 of 40. So the reports do not count in an overloaded site. |

| Full-size run, with about 1.75 GB/s of plain TCP | Recovery guests that lost 2 to 3.5 cores at times | Catch-up after the burst; its limit, s | After the link cut |
|---|---|---|---|
| With the speeds (4cb60ede) | 2 | 29; 7.5 | About 140; 25 |
| With the backlogged shares | 4 | 32; 5.2 | Not within 127, with a lag of 28 s; 24 |

So **neither attempt reached twice the limit**, and both are worse than the 20 and 70 s of 895dc6e8 on other guests. No run of the earlier build on these guests separates the code from the machines.
The slowest guest again received 140 to 200 MB/s, about the steady load. A trace of the second run's model shows what remains:

- All four relieved appliances were starved, or had the most copies and a saturated disk. But 4 of the first 6 copies went to guests that were starved a minute later, and a backlog does not predict that.
- Once the send horizon applied, the streams that waited for it had credit. So the slowest appliance was mostly backlogged only in every other measurement, and got no relief for 75 s. Leaving those streams out of its share was not tried.
- A move of one copy from a starved appliance took about 35 s.

A simulated scenario for this was dropped. At 0.2 MB/s per stream, the smallest credit is seconds of data, so backups were removed for their silence, which real rates do not show.

Balancing began at a difference of 5%, so it kept moving copies under a steady load. It now starts at 25%. It balances rates and not counts, so with skewed hosts the counts do become uneven.

## A stalled or lost appliance at 80% of the limit

All runs were on 4 shared cores, and had gaps from grant timeouts, so a shortage of CPU is part of each figure. An idle machine was not tried.

| Scenario | Seconds until the lag was normal |
|---|---|
| `stall-at-high-load` | 38 |
| `loss-at-high-load` | Not within 160, and 96 |
| The same, once a relieved appliance takes copies back | Not within 160, and 108 |
| `slow-appliance`, with the deleted comparison of speeds | 43 |

Seven appliances have room for 8 copies each, but not for 9. The standbys gave one of them 9, and a relief evened that out. Its streams still had the oldest backlog, so a second relief took two more.
That overloaded their receivers, and its limit kept the copies there. So a relieved appliance that keeps up now takes a copy from one that is 10% above the mean (`ReliefThatOverloadsItsReceiversIsUndone`).
These four runs do not show a gain from that. [A standby per lost member](bugs/lost_appliance_overloads_a_standby.md) has since removed the overload.
