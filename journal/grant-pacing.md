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

## Result

`bench/run grant-latency --cluster hosts=20 --duration 4` on an idle 32-core guest, three alternating runs against 6cefa399. One write in flight takes 3.7 to 3.8 ms in both, so that is the round trip with the shaper.

| Load | Build | Thousand writes/s | p50, ms | p99, ms | The sequencer's packets/s, thousands | Its cores |
|---|---|---|---|---|---|---|
| 3,750 writes/s per host | Old | 75 | 3.80, 3.67, 3.65 | 6.0, 5.3, 4.9 | 93, 103, 105 | 1.9, 2.1, 1.7 |
| | New | 75 | 4.19, 4.10, 4.13 | 5.6, 5.5, 5.1 | 45, 46, 45 | 1.2, 0.9, 1.1 |
| Depth 4 | Old | 20.5, 21.0, 20.8 | 3.8 to 3.9 | 4.7 to 4.8 | 27, 28, 27 | 0.6 |
| | New | 20.1, 20.4, 20.5 | 3.8 to 3.9 | 4.9 to 5.1 | 35, 36, 37 | 0.8 |
| Depth 32 | Old | 162, 171, 171 | 3.7 to 3.9 | 4.6 to 5.4 | 77, 94, 95 | 1.5 |
| | New | 155, 160, 158 | 3.9 to 4.1 | 5.0 to 5.3 | 44, 46, 45 | 0.9 |

This sequencer was not saturated, so the runs show the saved work and the cost, but not the gain in latency.

## Cost

A busy host's writes take an eighth of a round trip longer on average, even if the sequencer has capacity to spare. Depth 32 lost 7%. At depth 4 the packets rose by a third, presumably because pacing separates writes that used to share a request.
