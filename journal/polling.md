# Polling for a serial client

## Problem

With one write in flight, a single-host group took 115 µs against a target of 1.25 times nbdkit's 79, and a multi-host group 301 µs against
QEMU's 147. The work is about 15 µs. The rest is wakeups of halted vCPUs, two per write in a single-host group and four in a multi-host one:
a 64-byte loopback round trip between two cores takes 107 µs on the development machine, and 16 µs with busy polling.

## Options

| Option | Outcome |
|---|---|
| Every loop polls after every event, with a window that adapts like `haltpoll` | Not built. Under any open-loop load all waits are short, so 56 loops would poll on 32 cores. |
| A splitter polls while a grant is outstanding | Not built. It saves one of four wakeups, and also polls under load. |
| **Poll only for a connection whose requests are serial, and tell the sequencer** | Built in `20c1888` |

A request is serial if it overlaps no other and follows the previous one within 500 µs. A score rises by 1 for a serial request and falls
by 8 for any other. Independent arrivals overlap at high rates and leave gaps at low ones, so a unit test finds polling for under 1% of
them at every mean interval from 20 to 1,000 µs. A streak would do the same, but each slow request would end it. The poll loop yields, and
pauses for 20 times the duration of a yield that took over 500 µs, so a contended CPU turns it off.

## Results

Three alternating runs on the otherwise idle machine without AVX-512, 1 s each:

| | p50 before, µs | p50 after, µs | CPU µs per write before | After |
|---|---|---|---|---|
| Single-host group | 98, 121, 110 | 57, 54, 50 | 123, 176, 135 | 147, 155, 127 |
| Multi-host group | 319, 352, 326 | 130, 104, 101 | 446, 500, 413 | 447, 342, 320 |

CPU per write, which includes both sites and etcd, does not rise, because the rate doubles or triples. The polling threads use a core each
meanwhile. On an 8-vCPU guest, one of three multi-host runs gained nothing (252 against 246 µs, with a p99 of 2.3 ms); the others went from
261 and 221 to 86 and 89 µs. The cause of that run was not isolated; the pause after a slow yield is the suspect.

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
