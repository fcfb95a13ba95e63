# The path of a grant

## Problem

A database has few writes in flight, so its rate is the inverse of a write's latency. In version 0.3.0 the sequencer shared its
event loop with relaying, a host requested a GSN only after the local write, and overlapping requests were at least 1 ms apart. Concurrent
writes therefore waited for two round trips, and fio at depth 4 was slower than on QEMU's mirror.

## Design

- **A thread for grants.** Hosts mark their grant connections, and the appliance moves those to one thread. That thread answers from
  `GrantTable`, a cache of which host may use which sequencer. A miss goes to the main loop, which still makes every decision.
- **The request precedes the local write.** A write remembers the number of the first request after its receipt, and still becomes a record
  only when it has succeeded locally. A grant that arrives earlier is held, which the protocol cannot tell from a slow network.
- **One request per turn of the loop**, with up to 64 in flight.

Reserving the GSN when the write arrives was rejected. The watermark would have to stop at every unfinished write, so one hung volume
would stop its stream, and a failed write would leave a hole to repair.

## Each change by itself

Eight hosts with fio on an idle 32-core guest. One change at a time was switched off at run time, for three rounds of 1 s. The rounds are
noisy, because [polling](polling.md) still had its first constants. Thousand writes/s:

| Variant | Depth 1 | Depth 4 | p50 of 30,000 Poisson writes/s, µs |
|---|---|---|---|
| All changes | 33, 34, 31 | 74, 79, 68 | 218, 249, 255 |
| Grants on the appliance's main loop, which does not poll | 24, 22, 21 | 68, 73, 75 | 330, 350, 350 |
| No polling on any thread | 23, 22, 21 | 72, 73, 66 | 334, 358, 399 |
| Request after the local write | 28, 27, 22 | 77, 69, 72 | 268, 289, 264 |
| One request in flight | 29, 35, 27 | 75, 69, 82 | 196, 257, 257 |

At these rates the thread gains only because it can poll. With the final polling constants, pipelining raises depth 4 from 92, 108 and 92
to 100, 109 and 120 thousand. It matters more where the round trip is long. These figures are from two hosts on separate machines, each with
5,000 more writes/s on another volume, in three alternating runs. A TCP echo measured the round trip at the same time, 1.5 to 3.3 ms.

| p50 above the round trip, ms | 0.3.0 | New |
|---|---|---|
| Depth 1 | 2.7 to 3.7 | 0.06 to 0.59, median 0.15 |
| Depth 4 | 1.4 to 3.6 | 0.08 to 0.52, median 0.29 |

## The profile

At depth 32 and 251,000 writes/s, in CPU µs per write, before the journal's direct appends:

| Threads | µs | Largest parts |
|---|---|---|
| Splitter loops | 19 | The kernel's copies in `recv` and `pwrite`, wakeups, page cache lookups |
| Splitter workers, TLS | 5, 5 | LZ4; AES-GCM |
| Grant thread | 3 | Polling |
| Relay TLS and loops | 9, 1 | AES-GCM, then `memmove` |
| Recovery TLS, workers, loops | 12, 21, 2 | The same; copies to and from files |

Tidemark's own functions each have under 1%. The copies around TLS are about 4% of the total, and removing most of them needs a record layer
of our own. A relay that forwards without decrypting could save about 5 µs. Neither reaches the target of 40 µs, so neither was built.

At depth 1, unlimited polling leaves the median at 140 µs, so the sleeping client's wakeup is what remains. The p99 of about 850 µs
is the same in every variant. It equals the time to compress one batch, which suggests a client or loop that shares a CPU with a worker. That
was not confirmed. [A later trace](host-path-cpu.md) confirmed it, and showed that the median was a saturated grant thread instead.

## The result, and a regression

[Performance](figures-0.4.0.md#few-writes-in-flight) has the tables. Against 0.3.0, depth 1 gained 13%, depth 4 gained 123% and depth 32 gained 10%. A minimal server that
only writes locally and waits for one plaintext grant reached 78, 213 and 670 thousand writes/s in the same runs, with a p99 of 232 µs at depth 1.

The headline lost 13%, and the hosts' CPU per write rose from between 28 and 34 µs to 41. The write path had been tuned on fio's depths, and the headline ran only at the end.

The cause was not isolated. With 320,000 writes/s offered for 2 s on a noisy guest, three rounds achieved 211, 163 and 195 thousand. Without polling they
achieved 196, 210 and 194, and without polling, pipelining and early requests 205, 169 and 205. Polling cost 1 to 6 µs of CPU per write there, mostly on the
grant thread. Still unmeasured by themselves are the batching of inline writes, the mirrored write log, the ring of uncommitted extents and the recovery site's new work.
