# Waiting for a late grant

## Problem

An asynchronous write waited 70 ms for its GSN, was then acknowledged without one, and ended its range. In the full-size run of 0.6.0, all 54 gaps were such timeouts or changes of
the sequencer, and the large site had 18,423 gaps in 10 minutes. The hosts' write p99 was 21 to 143 ms without any fault, so the timeout lay inside the ordinary distribution.

## Which points can be offered

A host acknowledges a run of writes without GSNs. Let `l` be the highest GSN that it had applied before, and `h` the GSN of the run's last write. Within one term, a point `p` is
provably consistent exactly if `p <= l` or `p >= h`.

A violation needs a write A that was acknowledged before B was issued, with `gsn(B) <= p < gsn(A)`. Every GSN is granted after its write's issue, so `p` was granted after A's
acknowledgement, and A belongs to a run. `p <= l` was granted before that, and `p >= h` contains A. Between the two, the history in which B depends on A has the same messages as
the one in which it does not. So no numbering removes the gap. Only waiting does, and neither rule reads a clock: a timeout decides only whether a range ends.

Across terms, GSN order is not grant order, because a deposed sequencer can still answer. So a range still needs a request that was sent after the host had changed its term.

The simulation tests that bound. A build that opened at the first GSN of the grant with `h` offered inconsistent images in five scenarios, and in 2 of 100 random seeds.

## Options

| Option | Verdict |
|---|---|
| **A. Wait up to 1 s while the term may be alive** | Built. An earlier entry rejected it unmeasured, because it took a late sequencer for a dead one. |
| **B. Reopen at `h`** | Built. A late write no longer cancels the opening request, which replaces the extra round trip. |
| A barrier that gives one point per second during a gap | Rejected. It needs a new protocol, and its longest wait is that of A. |
| Leased blocks of GSNs | Rejected. The GSN would precede the write's issue, which breaks P2. |

The limit is 1 s because peers replace a silent appliance after 1 s. A longer wait would rarely save a term, and a shorter one gives up terms that survive.

The term counts as ended when the host learns of another coordinator, or when a request fails on a connection whose earlier request has failed. One reset is not enough: a firewall
can send it. A wrong guess costs a gap, never a promise.

Three values were derived from the timeout, or were below the new one:

| Value | Before | Now |
|---|---|---|
| Repeating a request | A quarter of the timeout | 17 ms, or a quarter of a shorter timeout |
| A request's lifetime | 500 ms | 5 s, after which a silent connection is replaced anyway |
| Reporting a stall, and looking for a successor | At the timeout | 70 ms |

## Old and new

The distribution that matters is the tail on shared machines. In a second full-size run with 70 ms, the write p50 was 3.1 ms and the p99 18 ms. Its gaps without a fault were stalls of one host or of
the sequencer, of 70 to 570 ms, so 1 s covers all of them. On an idle machine with 20 hosts, 75,000 writes/s and 3 ms inside the site, p50, p99, p99.9 and the maximum were 3.7, 5.3, 8.3 and 13 ms. These are
write latencies. The splitter has no histogram of grants alone.

`bench/run sequencer-stalls --duration 30`, `sequencer-kill` and `sequencer-silence`, with 8 hosts and 1,500 writes/s, on an idle 32-core guest. The old build is 6cefa399. Three alternating runs each, with the
three scenarios running side by side. The new build also has the [changed rules for replacement](slow-sequencer.md#when-writes-wait).

| Sequencer | Build | p50, ms | p99, ms | Longest write, ms | Gaps | Time in gaps, s | Whole seconds without a point |
|---|---|---|---|---|---|---|---|
| Stalls for 120 ms every 2 s | Old | 0.40 to 0.41 | 1.9 to 2.0 | 73 to 76 | 4 | 0.42, 0.42, 0.44 | 0 |
| | New | 0.38 to 0.43 | 91 to 92 | 122 to 125 | 1 | 0.03, 0.03, 0.02 | 0 |
| Killed, with resets | Old | 0.42 to 0.45 | 1.8 to 2.2 | 73 to 74 | 1 | 0.20, 0.18, 0.12 | 0 |
| | New | 0.41 to 0.46 | 1.8 to 2.4 | 51 | 1 | 0.16, 0.18, 0.15 | 0 |
| Silent | Old | 0.42 to 0.43 | 1.9 to 2.5 | 73 | 1 | 1.04, 1.09, 1.02 | 0 |
| | New | 0.42 to 0.47 | 843 to 856 | 1,003 | 1 | 1.09, 1.12, 1.06 | 1 |

Waiting buys nothing from a sequencer that is dead and silent. It costs one stall of 1 s, which is the p99 of a run of 16 s. A stalling sequencer is kept for longer than before, so its stalls reach the p99.

The measuring machine cannot drop packets. With 5% loss in the simulation's `slow_sequencer`, over the last second before the replacement, the old build's 95 writes and the new one's 137 both had a p50 of 0.18 ms,
a maximum of 35 and 34 ms, and no timeout. Repeated requests hide the loss in both.

## At full size

One run on separate machines, with all of these changes:

| | 0.6.0 | Now | Goal |
|---|---|---|---|
| Gaps without a fault | Dozens in 10 minutes | None in a steady phase of 300 s | None in 10 minutes |
| The sequencer's power loss | 28 s without a point | One gap of 1.1 s | At most 2 s |
| Seconds with a point | 95.1% | 697 of 697 | 99.5% |
| Write p50 | 6 to 13 ms | 4.2 ms | 1.5 round trips, which were 2 to 3 ms in the previous run |
| Sampled gaps of the large site | 18,423 | 278 | |

The p50 is at the edge of its goal, and above the 3.1 ms of the previous run, which had no [pacing](grant-pacing.md) and a sequencer with spare capacity. The guests differ between runs, so
the share of pacing is not known; on one machine it is 0.4 ms.

About half of the large site's remaining gaps are 140 moves of the balancer, which starts a new term with each. That is not fixed. Such a move could leave no gap only if a range could span two
terms, which needs a new stored format. Whether fewer moves would balance as well was not examined.

## A cause for every gap

The simulation's `gap_causes` injects single faults. Pauses below 0.9 s, a paused host, a link cut, an outage of either etcd and the crash of any other appliance must leave no gap. A sequencer's restart may cost
0.3 s, its crash 0.6 s and its silence 1.9 s. A host's crash or isolation may cost its duration plus a margin. The random schedules have no such check, because overlapping faults and workflows have no useful bound.

## Existing deployments

Every generated `splitter.toml` had `grant_timeout = "70ms"`, and an upgrade does not generate it again.

| Option | Verdict |
|---|---|
| Ignore 70 ms on the line above `compression_stage`, where the generator wrote it | Built, and removed after a review. A key's meaning must not depend on its line, and a configured timeout must be a true bound. |
| A new key, or ignoring every 70 ms | Rejected. It overrides an operator's choice. |
| **An upgrade step** | Built. The generator omits the default, so `install.sh` removes the line. A deployment that skips the step keeps its short gaps. |
