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
