# The path of a synchronous batch, and of a catch-up

## Problem

At full size and 40 ms, a synchronous write took 95 to 147 ms at the median with 5c646dd7, and 70 to 87 ms with 6cefa399, for 50,000 to 150,000 writes/s. After a link cut, the hosts sent
about half of what plain TCP carried.

The simulated figures are from a temporary driver of the simulation's nodes, in simulated time, with one seed each. The link has 40 ms, a hop inside a site 3 ms per round trip,
and a sync 1 to 10 ms, log-uniformly.

## Serial waits of a synchronous write

| Step | Time | Why it stays |
|---|---|---|
| The grant | One hop | A record has its GSN, and the copies store a batch as it arrives. |
| The batch's interval | Half of it, under load | See below. |
| Host, relay, primary, and back | One hop and the link | |
| The backup | One hop, half of a running sync and its own | The primary forwards a batch before its own write, so those two overlap. |
| The witness | The same | It may store only committed positions, or a power loss could leave it ahead of intact disks. |
| The host's own sync | None | It overlaps all of the above. |

No step waits for another stream, a watermark or a round. The sum is the link, four hops and about three syncs: 52 ms plus the syncs, not the 46 ms that was assumed.
The model agrees: 56 ms with syncs of 1 ms, 61 ms for a lone write with syncs of 1 to 10 ms, and 66 ms under load.

So the wrong guess was that serial steps had to go. The excess was queueing. Each host sent a batch per 0.25 ms, which is one per write at these rates, and a batch costs eight messages. The recovery
appliances' event loops were at 0.72 to 0.88 of a core at 50,000 writes/s, against 0.15 in asynchronous mode, and the hosts' disks served two to three requests per write.

## Each change by itself

5 hosts with 15 volumes each, and 3 appliances. Each cell has 1,250 and then 3,750 writes/s per host. The model has unlimited CPU, so it shows the counts and the cost in latency.

| | Batches/s | Syncs/s of the hosts | p50, ms | p99, ms |
|---|---|---|---|---|
| Before | 5,352; 11,813 | 8,596; 16,094 | 66.2; 67.0 | 82.6; 86.6 |
| A batch per sixteenth of the round trip, plus a quarter of the queue delay | 948; 917 | 8,588; 16,106 | 66.1; 67.6 | 80.2; 82.4 |
| Also a local sync per half of the round trip | 944; 919 | 5,670; 5,981 | 66.2; 67.4 | 80.8; 81.6 |

One of the five hosts logs each write's mark, which accounts for much of the remaining syncs. With syncs of 1 ms, the interval costs 0.6 ms. A closed loop at depth 32 loses 1% of its rate.

On a link of 2 ms, with 4 hosts at depth 32, the model gives 28,700 writes/s instead of 28,400, and 13,500 instead of 12,200 if an appliance needs 80 µs per event. Limiting the interval to an eighth of
the round trip lost that gain. Real processes on 4 shared cores were too noisy to tell: 8,400, 12,500 and 10,400 writes/s with 6cefa399, and 10,000, 7,700 and 9,800 afterwards.

| Further change, at 1,250 writes/s per host with 4 relays | Before; after, ms |
|---|---|
| Small synchronous batches avoid the slower relay, since a commit waits for every earlier batch. With one relay 10 ms late: p50 | 71.0; 66.6. With equal relays, 66.6; 66.5. |
| A relay's first small synchronous batch opens the connection for large ones, whose handshake had delayed the stream by three round trips. The p99 of the first seconds, in three runs | 129, 82, 80; 104, 79, 82 |

At full size, 895dc6e8 had a median of 62, 64 and 73 ms at 50,000, 100,000 and 150,000 writes/s, and a p99 of up to 1.2 s. That run had other changes too, and faster guests.

Not built: two syncs of one copy or witness at a time, and a backup that reports to the witness itself. Together they would save about one sync and half a hop.

## The event loop of a recovery appliance

Two real appliances held 140 copies each, of as many groups with journals of 8 MiB, under 4,000 writes/s on 4 shared cores. Each loop took 0.37 of a core. The profile of one is flat:

| Work | Share of the loop |
|---|---|
| System calls, half of them `sendmsg` | 17% |
| The coordinators' trimming, transactions, reports and status | About 14% |
| Measuring the log for the rate limit, once per batch on each copy | 7% |
| Look-ups in the etcd mirror, over half of them the copies' | 8% |

None of these was removed. The last two could be cached, for about a tenth of the loop together. More than that needs fewer batches, or several loops.

At full size with kept points, the top function was `measure_layers`, with 2% of a core or an eighth of the loop. Every report of a copy called it twice. Its results are now kept until the layers change,
which took it from 73 to 22 samples in `tidemark-trimming-bench --hosts 4 --appliances 2 --rate 1600KB --journal-size 16MB --duration 90 --disk-rate 10MB`.

## Windows in a catch-up

| Limit | Value | Per stream at 40 ms |
|---|---|---|
| Credit | 0.5 s of the highest commit rate, plus headroom | It stays full until a commit takes 0.5 s. |
| In flight at a host | Half of the buffer, 128 MiB; 512 batches | 250 MB/s at 0.5 s |
| Reads of the spill | One of 4 MiB at a time, 4 MiB ahead | 130 MB/s at 30 ms per read |
| To a backup | 32 MiB; 64 messages | 160 MB/s with two syncs of 100 ms |
| Appends of a copy | One at a time, with everything that is queued | Any rate |

A stream of the full-size job needs about 40 MB/s. In the model, 16 streams on 4 equal disks kept those at 85 to 100% of their rate after a cut of 15 s, and caught up in 9 s.
With syncs of 10 to 100 ms during a sixth of the time, that took 14 s. So no window was changed. The limits were the [slowest appliance](slow-appliances.md) and the log limits.
