# Polling

## Problem

With one write in flight, a single-host group took 115 µs against a target of 1.25 times nbdkit's 79, and a multi-host group 301 µs against
QEMU's 147. The work is about 15 µs. The rest is wakeups of halted vCPUs, two per write in a single-host group and four in a multi-host one:
a 64-byte loopback round trip between two cores takes 107 µs on the development machine, and 16 µs with busy polling.

## First design: only for a serial client

| Option | Outcome |
|---|---|
| Every loop polls after every event, with a window that adapts like `haltpoll` | Not built. Under any open-loop load all waits are short, so 56 loops would poll on 32 cores. |
| A splitter polls while a grant is outstanding | Not built. It saves one of four wakeups, and also polls under load. |
| **Poll only for a connection whose requests are serial, and tell the sequencer** | Built in `20c1888` |

A request is serial if it overlaps no other and follows the previous one within 500 µs. A score rises by 1 for a serial request and falls
by 8 for any other. Independent arrivals overlap at high rates and leave gaps at low ones, so a unit test finds polling for under 1% of
them at every mean interval from 20 to 1,000 µs. A streak would do the same, but each slow request would end it. The poll loop yields, and
pauses for 20 times the duration of a yield that took over 500 µs, so a contended CPU turns it off.

Three alternating runs on the otherwise idle machine without AVX-512, 1 s each:

| | p50 before, µs | p50 after, µs | CPU µs per write before | After |
|---|---|---|---|---|
| Single-host group | 98, 121, 110 | 57, 54, 50 | 123, 176, 135 | 147, 155, 127 |
| Multi-host group | 319, 352, 326 | 130, 104, 101 | 446, 500, 413 | 447, 342, 320 |

CPU per write, which includes both sites and etcd, does not rise, because the rate doubles or triples. The polling threads use a core each
meanwhile. On an 8-vCPU guest, one of three multi-host runs gained nothing (252 against 246 µs, with a p99 of 2.3 ms); the others went from
261 and 221 to 86 and 89 µs. The cause of that run was not isolated; the pause after a slow yield is the suspect.

## Second design: a budget

The detector helped no client with two writes in flight, and so no database. It was deleted. Now a loop polls after it has sent a
grant request or an NBD reply, and the [grant thread](grants.md) after each reply. Each of the three has a `PollingBudget`: polling
spends credit, an event that it finds earns a fixed amount, and an empty budget pauses it.

Eight hosts with fio on an idle 32-core guest, three rounds of 1 s per variant, switched at run time in one deployment.
The last two columns are for 30,000 writes/s with Poisson arrivals. CPU includes both sites.

| Host: period, credit per event, µs | Depth 1, thousand writes/s | CPU µs per write | Depth 4 | Poisson p50, µs | CPU µs per write |
|---|---|---|---|---|---|
| No polling anywhere | 21, 22, 22 | 273, 267, 258 | 70, 68, 67 | 362, 354, 326 | 220, 227, 214 |
| 300, 50 | 38, 37, 38 | 258, 269, 258 | 67, 109, 84 | 214, 210, 206 | 228, 223, 236 |
| **300, 100** | 43, 42, 44 | 250, 261, 247 | 100, 109, 120 | 202, 204, 194 | 248, 243, 227 |
| 500, 150 | 42, 41, 42 | 271, 270, 260 | 115, 110, 110 | 202, 200, 204 | 265, 280, 292 |
| 1,000, 1,000: no budget in effect | 39, 43, 43 | 293, 272, 270 | 114, 113, 115 | 161, 200, 146 | 394, 387, 376 |
| 300, 100, without `sched_yield` | 34, 47, 45 | 318, 239, 244 | 116, 116, 115 | 208, 196, 187 | 264, 257, 249 |

For independent arrivals, the chosen budget cuts the median by 42% for 9% more CPU. Polling without one costs 75% more.

On a saturated machine it gains nothing. Three 8-core guests each ran 10 hosts and both sites with a database mix at 30,000 writes/s:
197 to 210 µs of CPU per write with polling, 179 to 186 without, and the same latency. Most of that is the grant thread, which costs at
most one core per appliance. With 2 hosts and 60,000 writes/s on the same guests, polling halved the median (264 to 385 against 553 to 627 µs), and raised the CPU of
hosts and source appliances from 41 to 57 µs.

**The first constants were wrong:** a period of 100 µs, a credit of 40 µs, and the whole of a slow yield charged. Depth 1 reached 33, 34
and 31 thousand, against 23, 22 and 21 without polling. The guess was that a wakeup costs about 10 µs of CPU. On this guest it costs
as much CPU as latency, which is why polling at depth 1 is free. A sleeping peer also answers later than 100 µs, so a loop that had
paused rarely resumed.

## Synchronous mode

Its requests are 42 ms apart, so nothing polls. System call tracepoints (`perf record -e syscalls:...`) on an idle 8-vCPU guest, whose p50 was
42.7 ms, give these microseconds beyond the 40 ms for three consecutive writes:

| Part | Wakeups | µs |
|---|---|---|
| Client to splitter, grant, relay, link shaper | 5 | 747, 682, 665 |
| Primary, its worker beside the backup and its worker, replies, link shaper | 6 | 1,154, 1,093, 817 |
| Relay, splitter, client | 3 | 487, 437, 496 |
| The link shaper's two timers are late | 2 | 204, 242, 367 |

No hop takes over 300 µs, no timer or queue is involved, and a hop costs 50 to 200 µs because its CPU has halted and its caches are cold.
The target of 2 ms leaves 125 µs per wakeup. Measured p50s are 1.9 ms above the round trip on the machine without AVX-512, 2.7 to 3.0 on the
8-vCPU guest and 3.8 on the development machine, each with a histogram resolution of 0.26 ms.

Nothing was built for it. Polling would help only the three waits that are shorter than 500 µs (the grant, the backup's reply and its job), about 0.2 ms by
the table. Appending on the event loop would save two wakeups, but blocks the loop for an `fdatasync` on a real disk.

## Third design: an experiment

Four hosts at a fixed 50,000 writes/s found an event in nearly every period, so the budget never ran out. Polling cost 41 µs per write, and gained no write.

| Option | Verdict |
|---|---|
| A credit of one wakeup's CPU time | Rejected: by the table above, a credit of 50 µs already costs depth 4 a quarter of its rate. |
| Detect a client that waits for its replies | It cannot be told from a fixed rate whose interval exceeds the latency. |
| **Use the other mode for one window of 8 ms in up to 33, and compare the rates** | Chosen. A host's grant requests tell the grant thread whether to poll. |

Three alternating runs on an idle 32-vCPU guest; the hypervisor withheld CPU time from the third.

| | CPU µs per write at 50,000/s | Its p50, µs | Depth 1, thousand/s | Depth 4 |
|---|---|---|---|---|
| `a302b08` | 158, 150, 126 | 185, 181, 1,155 | 42, 48, 14 | 98, 126, 45 |
| The experiment and the epoll loop | 106, 106, 111 | 284, 284, 536 | | |
| With [larger batches](host-threads.md#other-reductions) too | 99, 100, 105 | 280, 292, 423 | 47, 47, 21 | 128, 128, 51 |
| The same, but always polling | | | 49, 51, 31 | 128, 139, 64 |

On a loaded machine, the experiment cost about 4 µs per write more than never polling, in trials of 2 s.

The target of 80 µs is missed. The roofline is the 42 µs of [a saturated deployment](host-path-cpu.md#roofline), plus the wakeups: this load has about 1.3
thread switches per write, at about 25 µs each, which gives 75. The splitters take 51 of the 100 µs. Fewer wakeups there would need a delay before each grant request.
