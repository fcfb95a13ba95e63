# First runs on separate machines

26 virtual machines: 8 + 8 appliances with 8 cores each, and 10 host machines with 4 cores; 40 ms between the sites. The
machines' traffic goes through user-space tunnels on their own cores.

- Raw caps with all three hops loaded at once: 300 to 400 MB/s into each source appliance, about 430 MB/s into each recovery
  appliance, and 185 to 220 MB/s of synchronous writes per recovery disk.
- 150,000 incompressible 8 KiB writes/s need 300 MB/s per recovery disk. The first run overflowed, tracked dirty blocks,
  and converged after the load ended with a resync of 726 MiB. Wrong first guess: the network. It was the disks.
- 400 hosts, 6,000 volumes, 100 groups, 20,000 writes/s: lag p50 0.95 s and p99 1.8 s, `group list` up to 1.4 s. The
  protocol thread of every appliance was saturated, by messages and not by bytes: each stream sent up to 50 watermarks a
  second, and each group polled each recovery appliance about as often.

## Second set of runs

The same layout with 8 cores on every machine and files on tmpfs. One run each.

- Watermarks every 50 ms instead of 20, slower polls, and delivery pings only on a congested link: 400 hosts went from a p99 lag of
  1.8 s to 0.52 s, and `group list` from 1.4 s to 0.52 s. The changes were not measured separately.
- Host latency at 120,000 to 150,000 writes/s was p50 8 to 12 ms and p99 40 to 55 ms, with grant timeouts and so with gaps. The
  sequencer's appliance was also a relay, and grants queued behind 1 MiB batches on its network interface. Hosts now leave it out
  when at least four other relays remain: p50 4 ms, p99 7 to 10 ms, no write over 37 ms, at 150,000 writes/s.
- In that last run an appliance was killed at each site after 12 s. Commits averaged 148,600 writes/s with no resync, but lag rose
  to 17 s. The cause was not isolated. The likely one is that a survivor's share exceeded its 430 MB/s, since a dead primary's
  streams all move to few backups. Next: measure lag without the kill, and per-stream commit rates after it.
- Overloaded with one copy per stream, 1, 2, 4 and 8 appliances committed 15,300, 43,500, 107,000 and 227,800 writes/s. That is more
  than linear because one pair of these machines carries only about 128 MB/s at 40 ms, and the pairs grow quadratically.
- A wrong turn: two runs showed "no sequencer". The run script had failed to stop the previous deployment's processes.

## Third set of runs: the lag at the peak

The same layout on other guests. The suspect was the kill; but 150,000 writes/s fell behind from the first second without one, and
committed about 105,000/s. No thread was saturated. (Wrong turn: `top -H` showed the event loops at 99%, apparently the whole process's
figure; `perf` showed 15 to 20%.) Sockets between the recovery appliances had megabytes unsent and about 1% of retransmissions.

Plain TCP between the same machines, in MB/s received per recovery machine. The peak needs 154 from each of the two hops.

| Pattern | Slowest | Fastest |
|---|---|---|
| Each to its neighbour, 4 connections | 84 | 303 |
| Each to all 7 others | 178 | 302 |
| From 7 relays across the link | 329 | 374 |
| All hops at once, both together | 299 | 428 |

Placement broke ties in a ring, so all backups of an appliance's streams were on its neighbour, and one pair of machines carried them.
The 40 streams now use 37 pairs instead of 8 (55b0c3a), which also spreads a failed appliance's streams over 4 or 5 survivors. One run then
committed about 113,000/s. A rotating offset gave all 40 pairs, but left some copy counts two apart, which starts a rebalancing move.

The rest was one guest that lost a quarter of its CPU time to its host. Its five streams fell behind even at 100,000 writes/s, and the
group's points wait for the slowest stream. Placement counts copies, not load or speed, so it does not move streams off a slow appliance.
The rebuild, 30 s after the kill, lowered the overloaded commit rate from 105,000 to 90,000/s; it is not paced.

With 400 hosts, every `group list` caused grant timeouts, and so gaps, in the groups sequenced by the appliance that served it: its event
loop spent about 70 ms on 100 statuses. They now start 1 ms apart, are no longer copied, and are serialized in a job (f5f52e8).

## Fourth set of runs

New guests, at 1fa51ff; `docs/performance.md` has the figures. The 400 hosts had no grant timeout, where one host machine had counted about 200.

- 110,000 writes/s went through both kills with a lag under 2.2 s, in this run and in one at a slightly earlier commit, whose rebuild
  also stayed under 2.2 s. So the kill was never the cause of the 17 s: the peak is above what these machines sustain, a few hosts overflow
  within 10 s, and a resync that has no spare capacity does not end.
- At 125,000 the same two or three hosts fell behind in both runs, also when the load rose in steps over 10 s, so it is not slow start. The
  appliance with the most traffic received 290 MB/s, 79% of its own plain-TCP figure, and one of its connections to a backup had a round trip of
  27 ms instead of 2. Whether the limit is that machine's tunnel or the single connection of a 40 MB/s stream was not separated.
- Not built: placement by measured load, several connections for one stream's backup, and a rebuild that yields to replication.

## Fifth set of runs: placement by load

New guests, whose hosts withheld up to 2 of their 8 cores by turns. The runs are too few and too noisy to establish any one change's gain.

**The cap.** `measure-capacity` sends plain TCP along host, relay, primary and backup. In 12 measurements the slowest recovery machine
received 243 to 304 MB/s (median 257) and the fastest 351 to 433. An even load with two copies is capped by the slowest: 125,000 writes/s
on eight machines, and about 117,000 on the seven that survive the kill. The sum over all machines would allow 149,000 to 177,000.

**Profile** (`perf record -a`, 3 s, at 110,000 to 125,000 writes/s). A recovery machine is 55 to 70% idle. Tidemark takes 0.5 to 0.9 cores in
workers, 0.3 to 0.6 in I/O threads and 0.1 to 0.25 in its event loop; the tunnel and its kernel workers take 0.9 to 1.2. The limit is that
tunnel. On the machine that falls behind, every connection to a backup has its whole congestion window in flight (16 to 40 packets of 60 kB)
at a round trip of 30 to 75 ms instead of 3, which is the queue of its outgoing link. Which machine that is follows the CPU time that its host
withholds: with 1.0 to 2.0 cores stolen, one carried 175 to 230 MB/s, after 299 to 364 in the capacity test just before.

| Build | Offered | Before the kill | Kill | Rebuild, from 30 s after the kill |
|---|---|---|---|---|
| By count (0f2c89c) | 100,000, rising to 137,000 | Lag 5.8 s after 15 s. The busiest machine receives 14% more than the mean. | None | |
| By rate (ca8a3b8) | 100,000, rising to 135,000 | Lag 2.3 s, then 0.3 s after 4 moves; busiest 4% over the mean. Grows at 120,000. | None | |
| The same with BBR for cubic | The same | Overflow after 25 s, while two guests lost over a core each | None | |
| Primaries leave a backlog, first version | 115,000 | Lag 7 s: it handed primaries to the slow machine | Overflow | |
| The slow machine is the one with most backlogged copies (1dd726d); the slowest guest replaced | 115,000 | Lag under 1 s, then up to 2.1 s | Lag up to 3.1 s, then 0.4 s | Overflow after 27 s |
| Replacements avoid it (806dfd6) | 110,000 | Lag 2.0 s, then 0.6 s | Lag 1.0 s | Points stop after 3 s; 1 host overflows |
| 08ce78f | 110,000 | Lag up to 2.2 s | Lag 2.1 s, then 0.6 s | Points stop after 28 s; 11 hosts overflow |
| 08ce78f with four connections (edc21c4) | 110,000 | Lag up to 2.8 s | Lag rises to 4 s | Points stop after 54 s |
| The same | 100,000 | Lag up to 2.8 s | Lag 1.1 s, then 0.6 s | Lag up to 5.2 s. Then a second machine slowed and was lost. |
| The same | 100,000 | Lag 0.7 s, rising from 3 s before the kill | All machines receive a quarter less for 30 s; 10 hosts overflow. Not diagnosed; a slow relay would do that. | |
| By count (0f2c89c) | 100,000 | Lag up to 5.9 s | Lag 7 s | Points stop after 3 s; 2 hosts overflow |
| 08ce78f with four connections | 100,000 | Lag 2.5 s, then 0.6 s | Lag 1.4 s | Lag up to 2.6 s; rebuilt, no overflow, image exact |

- The wrong guess was that uneven hosts were the limit. They cost about 10%; uneven machines cost more, and change by the minute.
- The first version of the handover looked only at primaries. A slow machine also delays the streams for which it is the backup, so their
  primaries looked slow too, and either refused the handover or passed their own streams to it.
- After the replacement, 110,000 writes/s is 94% of the survivors' cap before any rebuild traffic. Points stop when one host overflows,
  and its resync finds no spare capacity until the load ends.
- Hysteresis by a timer was not built. Averaging over the duration of a move, and keeping the peak, makes the decision a function of etcd's
  content, so the coordinators of all groups agree on one move without talking.
- Not built: moving a copy, and not only the primary role, off a slow machine. It needs a rebuild at the moment when capacity is short.
