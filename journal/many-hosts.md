# The cost of many hosts

## Problem

1,000 writes/s in one group of 400 hosts took 17.6 to 18.0 cores. Each idle host obtained a GSN and sent a watermark 20 times a second. The profiles were
flat, with a fifth of the hosts' samples in context switches.

## Options

| Option | Result |
|---|---|
| The sequencer covers for hosts that have requested nothing | Rejected. A host acknowledges without a GSN after `grant_timeout`. It would have to block instead, or hold a lease, and no promise may depend on a timeout. So each point needs a message from every host. |
| One durable record per round for all idle streams | Not built. It would save most of the appliances' 3.3 cores, but coverage would no longer be a function of a stream's batches, on which failover, the archive and the copies rely. |
| Limit the rate of points by the number of streams | Chosen: a round every 250 ms at 400 streams. Small batches wait for the round. |
| Rounds of 500 ms at 400 streams | Not measured. It would buy CPU time with lag; `watermark_rate` selects it. |

Three alternating runs on an idle machine gave 6.3, 6.3 and 6.6 cores, so the target of 4 is missed. The lag p99 rose from 0.21 to 0.33 s.
The idle cost fell from 2.9 to 1.1 cores.

These changes are part of that result, and were not measured separately:

- The standby thread checked 20 times after each inline job, which was a fifth of the hosts' samples. It now parks at the first idle check.
- Each commit of a watermark rewrote the write log of every volume of the stream.
- The host and the grant thread polled after each isolated write.
- Cancelled timers woke the event loop, and the polls of a host's streams were not aligned.
- Background verification listed every small volume again after 3 s. A volume that takes long to verify gains nothing from the longer pause.

On separate machines with 129 groups, the number of batches limited the recovery appliances. So rounds are at least 125 ms beside many other groups.

## What failed

| Attempt | Result |
|---|---|
| Always take the watermark's GSN from the round's reply | `slow_sequencer` failed 3 of 201 seeds, against none: requests for watermarks are also latency samples. Only paced groups skip them now, and 301 seeds pass. |
| Open all grant connections at the first write | The handshakes ran on the event loop that served the grants meanwhile: a gap of 6 s with 160 hosts. The first connection is opened in advance. |
| Close each unused connection after 3 s | Under overload, hosts alternated between appliances and repeated their handshakes. |

## Relays

With two random relays per host, the busiest of 16 carries over 1.4 times the mean of a skewed load. Assigning them by rank would ignore the skew.
A comparison with one random relay every 3 s needs no shared state, and brings that below 1.25 within 45 s in `RelayPoolTest`.
