# Pacing the requests for grants

## Problem

At full size, the p50 of an asynchronous write was 6 to 13 ms with a round trip of 3 ms. The sequencer's guest was the busiest of its site, mostly with small packets. In a later run with a better guest, it was 3.1 ms,
and the guest still spent 2.1 cores, 1.1 of them on its network tunnel.

The first guess was that a write waits behind a request in flight. It does not: with a delay of 3 ms, the simulated p99 is 3.2 ms. But a host sends one request per turn of its loop, which at 3,750 writes/s is
nearly one per write. For 40 hosts that is up to 300,000 packets per second, and the rate does not fall when the sequencer is late. So the latency was that machine's queue.

## Options

One host with 3,750 writes/s and a round trip of 3 ms. The simulated columns are from `OverlappingRequestsArePacedByTheRoundTrip`. The others are single runs of `bench/run grant-latency --cluster hosts=2 --duration 3`
on three cores of a busy machine, where one write in flight took 4.1 to 4.9 ms.

| Requests per round trip | Simulated requests/s | p50, ms | p99, ms | Measured packets/s per host | p50, ms |
|---|---|---|---|---|---|
| Unlimited | 3,744 | 3.15 | 3.20 | 3,965 | 4.1 |
| 6 | 1,914 | 3.41 | 3.69 | | |
| **4** | 1,279 | 3.54 | 3.94 | | |
| 3 | 962 | 3.67 | 4.20 | 1,830 | 4.7 |
| 2 | 659 | 3.94 | 4.71 | 1,535 | 5.1 |

Four keeps the p99 within 1.5 round trips. A sequencer that queues lengthens the round trip, and so gets fewer requests, down to 270 per host and second.

A fixed interval was rejected, because [1 ms between requests](grants.md) once doubled the latency on fast networks. For the same reason, the first two requests in flight and round trips below 1 ms are not paced.

## Cost

A busy host's writes take an eighth of a round trip longer on average, even if the sequencer has capacity to spare.
