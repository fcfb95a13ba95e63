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

## Existing deployments

Every generated `splitter.toml` had `grant_timeout = "70ms"`, and an upgrade does not generate it again.

| Option | Verdict |
|---|---|
| An upgrade step | Rejected. Every deployment that skipped it would keep the bug. |
| A new key, or ignoring every 70 ms | Rejected. It overrides an operator's choice. |
| **Ignore 70 ms on the line above `compression_stage`**, where the generator wrote it | Built, with a warning. The generator now omits the default, and writes another value below that key. |
