# The full site on one machine

The first runs missed four targets ([speed.md](speed.md)). The development machine was shared with builds (load average 50 to 120),
so most comparisons used a **quarter-scale model**: 10 hosts, 2 + 2 appliances and 33,000 to 37,500 incompressible writes/s, alone on an
8-core guest. It is 70 to 80% busy, like the full site on 32 cores. Three such guests ran each variant; one was 20% slower than the
others, and all drifted by 10% within minutes. Wakeups and run-queue delay come from `/proc/PID/task/*/schedstat`.

## Forty groups

Lag grew to 36 s. The suspects were trimming through etcd and the append throttle. The cause was the number of streams: a group with
one host was split into 15, so the site had 600 streams and 1,200 copies, each with batches of about 40 KB and segments of 200 KB.
The recovery appliances' event loops used 4.2 cores instead of 0.4, and their etcd 3.7 instead of 0.1. In one run the loops missed
pings, and appliances were still reported as down 90 s after the load had ended.

The stream count now depends on the hosts of the site, not of the group (fc4957c). A trim now also releases what arrives in 400 ms, up to
an eighth of the journal, and the copies report 128 times per turnover instead of every 3 or 40 ms (fbebe86). The two were not
measured apart. The model with 10 groups, which had only 4 streams per host before:

| | Lag p99, ms | Recovery appliances, µs per write | Recovery etcd, cores |
|---|---|---|---|
| Before, 37,500 writes/s, one guest | 209 | 80 | 0.50 |
| After, 33,000 writes/s, three guests | 89, 90, 96 | 52, 59, 62 | 0.34, 0.36, 0.40 |

About 0.2 cores of the second row are the lag sampler's, whose 50 reads per second are each confirmed by etcd since that day.

## One group: lag

The 547 ms were the benchmark's own doing. It began with an empty journal, and this machine's first touch of memory is slow. In every
deployment of the model the first 8 s trial had a lag p99 of 0.5 to 5 s, and the second one 86 to 140 ms. The scenarios now fill the journal
first, as the headline does.

## One group: host latency

**Still missed.** The model's p99 was 2.4 to 7 ms, against a target of about 1.2 ms.

| Threads, at 37,500 writes/s | Cores | Wakeups per second | Run-queue delay, cores |
|---|---|---|---|
| Splitters' event loops | 2.0 | 34,700 | 2.2 |
| Sequencer's event loop | 0.5 | 4,700 | 0.3 |
| Load generator | 0.7 | 9,200 | 0.9 |
| Recovery appliances | 1.9 | 13,800 | 4.9 |
| Relays, splitters' other threads, link, etcd | 1.4 | 14,200 | 2.5 |

A write waits for a CPU five times: generator, splitter, sequencer, splitter, generator. At 3,750 writes/s per host nearly every write
has a grant request of its own, which costs the splitters and the sequencer about 30 µs per write, a third of the sequencer's share
being the wakeup of the receiver. The longest write of every second was 8 to 25 ms, so no periodic stall, such as the intent bitmap's
sync, stands out.

Scheduling attributes were set from outside on the running threads, in alternating 8 s trials. None was adopted, so there is no commit.
The table shows the two faster guests, in two rounds each.

| Variant | Host p99, ms | Lag p99, ms |
|---|---|---|
| Unchanged | 2.4 to 4.2, once 7.0 | 88 to 123 |
| Event loops with a 100 µs slice | 2.7 to 7.6 | 89 to 122 |
| Without autogroups, unchanged otherwise | 2.3 to 3.7 | 89 to 103 |
| That, with the short slice | 1.9 to 3.7 | 88 to 101 |
| That, and the appliances' other threads at nice 10 | 1.7 to 3.1 | 89 to 108 |
| The same at `SCHED_IDLE` | 1.6 to 3.4 | 92 to 152; up to 2,800 on the slow guest |
| Source appliances' loops at `SCHED_RR` | 3.9 to 5.7 | 92 to 122 |
| The splitters' loops too | 6.1 to 7.9 | 105 to 139 |
| The load generator too | **0.7 to 1.2** | **800 to 5,000** |
| Hosts, generator and sequencer on four cores, the rest on the others (one trial) | 1.7, against 3.0 | 91 |

The wrong guess was that priority alone would do it. A thread that runs at once finds one write instead of several, so the real-time
variants cost 165 to 220 µs per write instead of 130 to 150. Only the last of them reaches the target, and it leaves replication too
little CPU. The target needs idle cores: about 200 µs per write, or 30 cores at the peak, before the generator and the link. Not built: a
sequencer that answers on several threads, and grants over UDP.

## Synchronous mode at queue depth 1

The p99 of 147 ms was TLS handshakes. A relay sent synchronous batches over its connections in turn, so with 4 relays 16 writes each
opened one across the link. A further connection is now used only when 256 KiB are in flight (a4ed394).

The median is thread wakeups. A write passed through about 28, and each costs 50 to 150 µs on an idle guest, with cold caches. Twelve
of them only moved TLS to an I/O thread and back, which batches up to 32 KiB now skip (8e9dc76). The link shaper adds four
wakeups, and rounds each direction up to 0.1 ms; its 50 µs of timer slack were removed in the same commit. These parts were counted,
not timed one by one.

| Milliseconds, 4 + 4 appliances, three guests | p50 | p99 |
|---|---|---|
| Before, four runs each | 44.0 to 44.8; 42.5 to 43.0; 44.0 to 48.2 | 134 to 152 |
| Small batches without I/O threads, two runs each | 43.8 to 44.0; 42.2; 43.8 to 44.6 | 133 to 142 |
| And one connection, one run each | 43.8; 42.7; 43.0 | 45.1; 43.9; 44.3 |

Round trip plus 2 ms is **still missed**, by 0.2 to 1.8 ms. The remaining 16 wakeups are one per process and direction, the disk jobs and
the shaper's.

## Idle

The 1.07 cores were about 12,000 wakeups per second of 40 to 120 µs each: 0.22 cores in etcd, 0.40 in the appliances' event loops (pings,
and five polls per copy), 0.15 in their other threads and 0.10 in the splitters. Polls and held requests now end on multiples of their
interval, so that they share wakeups, and idle watermarks replace the heartbeats to backups (4b97b13). With 10 hosts and 4 + 4 appliances,
the three guests went from 0.52, 0.31 and 0.64 cores to 0.44, 0.29 and 0.54, and with small batches on the event loops to 0.47, 0.29 and 0.50.

## The full scale, once

Commit `aaa486b`; `docs/performance.md` has the figures. None of these runs was profiled.

- Forty groups meet the lag target over 10 minutes, with the machine about 87% busy.
- One group did far worse than the model predicted: lag p99 was 51 s. Builds at the lowest priority, and briefly at normal priority, shared the
  machine, which has almost no idle cores at this load. Whether they explain it is unknown, so the run must be repeated on an idle machine.
- The compressible burst overflows on the idle machine too. The model had put its cost at 30 of the 32 cores.
- In the relay's trial of `appliance-loss`, one host overflowed and resynced 106 KB. The median lag was already over 1.1 s in the trial's first
  third, which precedes the kill, so the start of the load is the suspect. That was not confirmed.
- The sequencer answered 42,500 requests/s, against 60,000 in an earlier single run.

## The full scale, profiled

From here on, every run is the full site on the 32-core development machine, with builds suspended. Trials of 4 to 10 s followed each other
on one deployment, with a change switched on between them; each figure is one trial. The machine's speed drifted by about 12% between
deployments, so only rows of one table compare. Threads are from `schedstat`, as in the scenarios' `threads` field, and functions from `perf record -a -g`.

### Why one group had gaps

A second 10-minute run of 0.2.0 had a lag p99 of 80 s and a host p99 of 71 ms. Compilers ran beside two parts of it, but most of its 14
overflows fell outside those. All 14 were in two streams, and the chain was the same:

1. **The busiest host has 1.2 s of buffer.** It receives a sixth of the load, 200 MB/s. Any longer delay of its stream is a gap.
2. **The recovery site was starved.** Each node has its own session, and autogroups give every session the same weight. An appliance needs
   a core, spread over ten threads; a splitter needs a fifth of one. The recovery threads ran for 7.1 cores and waited for 28, and the shaper's
   waited twice as long as they ran. Splitters use whatever they get, because a prompt wakeup finds fewer writes.
3. **Trimming fell behind first**, and the log limits then delayed appends (`appends_delayed`).
4. **Two episodes of both streams lasted 74 and 84 s**; eight overflows ended within 12 s, and two with the run. A gap of over 3 s is longer than this
   journal, so trimming passes the newest offered point and must preserve its blocks. The machine went from 76 to 88% busy, and appends were
   delayed on many streams until the resync ended. That the pin sustained these episodes is inferred from the timing.

The first two overflows came 3 and 5 s after the load began. The journal had been filled evenly, so the busy streams' logs grow into new tmpfs pages
while the old, compressed data is trimmed: the recovery workers take 5.9 to 6.2 cores instead of 3.6. **That was also the overflow in the relay's trial of
`appliance-loss`**, which is the first trial: it recurred 4 s into a first trial in which nothing was killed.

The burst's limit is the same CPU share, not a window or the buffer. With equal weights its lag grew by 0.7 s per second from the start, and
`appends_delayed` came before the first overflow.

### Where the CPU goes

Cores, in 0.2.0. The peak's profile is from that run, while compilers took 3.5 cores. The burst's profile is with the appliances' weight raised, so that it was replicated.

| Threads | Peak | Burst | Largest parts, at the peak / in the burst |
|---|---|---|---|
| Splitter loops | 7.1 | 8.2 | User code 3.6 / 3.6, with no function above 0.2; `recv` 0.8 / 1.6; `sendmsg` 0.8 / 0.9; `epoll_wait` 0.8 / 0.4; `pwrite` 0.6 / 1.2 |
| Splitter workers | 1.0 | 2.4 | LZ4 0.5 / 1.5; page faults 0.1 / 0.2 |
| TLS of splitters, relays, copies | 1.2, 1.9, 2.4 | 1.2, 2.3, 3.0 | `memmove` from or to cold memory 0.9 / 1.2; AES-GCM 0.7 / 0.8; socket calls 1.9 / 2.4 |
| Source appliances' loops | 1.4 | 1.0 | The sequencer's is 1.0 at the peak: `sendmsg` 0.63, of which 0.36 wake the receiver's vCPU |
| Recovery appliances' loops | 0.7 | 0.9 | Flat; mostly per batch, of which there are 2,000 per second |
| Recovery workers | 4.0 | 5.4 | Appends 1.0 / 1.3; the rest is mostly trimming; zstd for re-encoding samples 0.07 / 0.38 |
| Load generators, link shaper | 2.1, 1.0 | 3.0, 1.4 | `send` 1.1 / 1.3 in the generators |

The machine was a fifth idle while 60 to 110 threads were runnable. Pinning each splitter's loop to a CPU did not change that. The likely
cause is that a halted vCPU needs tens of microseconds to resume, which counts as idle, 200,000 times per second.

**Roofline.** Unreplicated nbdkit serves these arrivals for 46 µs per write, nearly all of it wakeups. Replicating an incompressible write adds
at most 14 copies (three hops, the shaper, two logs, two trims) at 0.8 µs from DRAM, six AES passes at 0.5 µs and six checksums at 0.6 µs: 18 µs.
That is 64 µs, or 9.6 cores, with no grant and no wakeup after the splitter. Tidemark takes 130 to 135 µs, **2.1 times that**. The splitters' loops
take about 50; the excess is in the other threads, with their 60,000 wakeups per second and cold caches.

### Each change by itself

At the peak, with the appliances' autogroups at nice -8 and the shaper's at -10. Each row adds to the previous one.

| Change | CPU µs per write | Host p50 / p99, ms | Lag p99, ms | Effect |
|---|---|---|---|---|
| None | 137.9 | 6.3 / 40 | 133 | |
| Fewer overlapping grant requests (534ab02) | 138.2 | 5.7 / 39 | 129 | Within the noise; the sequencer stays saturated |
| Compression sampling (a31d3d7) | 133.3 | 5.2 / 30 | 117 | Splitter workers 0.9 to under 0.2 cores |
| A fixed linger of 60 ms, not 20 | 125.8 | 2.8 / 33 | 154 | 27,000 fewer wakeups per second in the appliances |

The linger became 40 ms, and up to 80 while batches queue (3538507): 40 ms removes three quarters of the batches that 60 ms does.

| Weights, in 0.2.0 | Host p50 / p99, ms | Lag p99, ms | Recovery threads waiting, cores |
|---|---|---|---|
| Equal (the deployment's first trial) | 3.0 / 14 | 360 | 30 |
| Generator and shaper raised | 3.5 / 14 | 380 | 28 |
| The appliances too | 2.7 / 12 | **130** | 13 |

The launcher lowers the splitters' weight instead (11a6df7), which needs no privilege and favours the generator and etcd too. It divides it
by the hosts per appliance, nice 7 here. At nice 5 the burst still overflowed on a slow deployment; nice 7 was not tried on that one.

Starved splitters then exposed **false grant timeouts**: three or four gaps per burst. A splitter that had waited 70 ms for a CPU gave its
next request 2 ms. The last quarter of the timeout now starts when the splitter runs (340bb2d), and the next bursts had none. Skipping
re-encoding samples after unprofitable segments (198f4cc) was not measured by itself; the profile bounds its gain at 0.5 cores in the burst.

All together, in alternating 15 s runs of the peak on the second, slower machine, whose hypervisor withheld 49 to 194 vCPU seconds per run:

| Commit | Lag p99, s | Resync, MB | Host p99, ms | Splitter CPU µs per write |
|---|---|---|---|---|
| ca8a3b8 | 14.2, 13.8, 14.4 | 48, 19, 38 | 57, 56, 63 | 62, 60, 59 |
| 875d206 | 0.87, 0.37, 0.31 | 0, 0, 0 | 191, 41, 27 | 47, 50, 52 |

On the development machine, 936a9d9 then held the peak for 90 s with a lag p99 of 158 ms, although placement moved 13 copies and 11 primaries
meanwhile, and passed the 20 s burst without a gap. After the incompressible burst, points resumed in 6 s instead of 19.

The overlap rule (534ab02) has no measured gain by itself. It stays because all of these runs had it. One run on separate machines with it had twice
the host p99, and the next did not.

### Host latency is still missed

nbdkit's p99 is 0.8 to 2.0 ms, with a third of the machine busy. Here three quarters are, and most threads wait for a CPU longer than they run.

| Layout and placement | Host p50 / p99 / p99.9, ms |
|---|---|
| 40 groups | 0.40 / 5.1 / 9.6; with equal weights 0.35 / 6.3 / 13 |
| 40 groups, generator's autogroup at nice -15 | 0.31 / 4.4 / 11 |
| 40 groups, splitter loops and generator on 14 CPUs, all else on 18 | 0.33 / **2.5** / 4.9 |
| One group | 3.5 / 20 / 39 |
| One group, generator and sequencer at nice -15, appliances at -5 | 2.0 / 11 / 22 |
| One group in 0.2.0: splitter loops, generator and sequencer on 16 CPUs; each loop pinned; 100 µs slices and raised weights | 2.6 / 11 / 18; 2.9 / 11 / 17; 3.0 / 22 / 34 |

- **Forty groups** are 2 to 4 times above the target, and half of that is sharing CPUs with the appliances. The partition is not in the launcher:
  the burst's bulk threads need more than those 18 CPUs, and the launcher does not control the clients.
- **One group** adds the sequencer, whose loop is 97% busy. A request costs it at least 23 µs, so a round of 40 hosts takes 1 ms, and a write
  waits for one to two rounds. That floor alone is three times the allowed excess of 0.5 ms. Not built: answering on several threads, which would shorten the
  round but add wakeups to a machine that is limited by them.

| What did not help | Result |
|---|---|
| At least 1 or 2 ms between a host's requests (b20652e, reverted) | 1 ms: no change. 2 ms: the sequencer fell from 0.96 to 0.71 cores, p50 rose from 3.8 to 5.6 ms, and the burst overflowed as before. |
| `MALLOC_CONF=thp:always,metadata_thp:auto` | 132.3 against 133.8 µs per write and under a third of the page faults, but a grant timeout while the volumes were filled |
| A linger from 20 ms that grows only with queueing, at equal weights | Lag p99 158 ms on one deployment and 334 to 1,900 ms on the next |

Wrong guesses: that the overlapping requests kept the sequencer saturated (40 hosts do so with one request each), and that the builds beside
the first run explained its lag.

### The congestion window's dead band

On separate machines with a slow backup, one stream's points advanced by 0.14 s per second for 35 s. The window shrank above 500 ms of queueing and
grew only below 200 ms, and other streams can hold a shared disk between the two. It now grows by 1 MiB per round trip there (e2fb986). The
cause was inferred from the code and reproduced in a unit test, not traced on those machines.

## Ten minutes on the idle machine

Commit `fcc14f8`; `docs/performance.md` has the figures. Both peaks ran without a gap or a resync, and each restore checked 91.8 million writes.

- Forty groups had a host p99 of 13 ms, where the 4 s trials had shown 5 ms. Short trials understate it.
- One group's longest write took 507 ms, without a gap. Its cause is unknown.
- Idle use rose from 0.87 to 0.98 cores. These are single runs, and the rise was not attributed.
