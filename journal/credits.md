# Credits and connections

## Problem

On separate machines, 0.3.0 sustained 40,000 to 50,000 writes/s, under half of what plain TCP carried, with most cores idle. Three
mechanisms paced a batch: a delay-based window in the splitter, another per connection in the relay, and a primary that rejected
batches when its memory was full, after they had crossed the link.

All figures are from the four-host layout of `docs/performance.md`, on two sets of guests, A and B. Unless a row says otherwise it is one
step of 20 to 40 s. Single guests lost between 0 and 29% of their CPU time to their hosts, changing by the minute, and the tunnels seemed
to slow when other machines joined. Small differences therefore mean nothing.

## Flow control

| Option | Result |
|---|---|
| Credit as an equal share of the primary's memory | Not built. 200 MiB in flight take an hour at the lowest `bandwidth_limit`, and 1,000 idle streams would leave a busy one 1 MiB. |
| Credit as the commit rate times a fixed time | Bounds the queue on any link without an estimate of the base latency. Alone it keeps whatever shares streams have. |
| Plus a constant | Not built. Shares converge, but a constant small enough for a slow link needs minutes at 2 GB/s. |
| Plus headroom by the square root of the demand, per group | Chosen (42b8bda). In `CreditTest`, a late group of one stream gets 43% of a link against a group of ten. |
| Leave the part of a batch beyond the credit out of the rate | 45%. Kept. |
| The same headroom for every group, from the appliance's total demand | 49.8%. Kept. A headroom that grows with the group's own demand halves the speed of convergence, and doubles the advantage that ten streams get from each taking its own peak rate. |
| While congested, the last rate sample instead of the peak | In a model of the test, 46% alone and 50% with the previous row. Not built. |

The relay's fair queue was exact, but only among the groups on one pair of appliances, and only when the link was the limit. Credits
also divide a slow disk. Their price: beside a group that saturates the link, a lighter group's batches above 32 KiB wait about 0.5 s,
where the relay's window aimed at 0.1 s.

Reads for a rollback or failback keep the splitter's delay-based window, which was never nested.

## Each change by itself

| Build | Guests | Offered writes/s: lag p99 |
|---|---|---|
| 0.3.0 | B | 40,000: 0.9 s. 48,000: 1.2 s. 56,000: falls behind. |
| Before the credits | A | 60,000: 0.5 s. 72,000: 1.4 s. Twelve minutes later, with a copy rebuilding, 64,000 fell behind at 60,100. |
| Credits, and relays weighted by transit time (42b8bda) | A | 64,000: falls behind at 59,900. **No gain.** |
| Two streams per host (fcea234) and more connections (55180cb); not measured separately | A | 64,000: 1.3 s. 72,000: 0.9 s. 84,000: 1.1 to 5.9 s. |
| The same | B | 60,000: 0.9 s. 72,000: 0.7 s. 84,000: 1.2 s. |
| No handover onto a busy pair (70f294b), with the other changes of `docs/performance.md`'s build | B | 72,000: 0.6 s. 84,000: 0.6 s. |

The wrong guess was that the windows were the limit. Plain TCP between recovery machines, while each also received 100 MB/s across the
link, showed what was. Medians of eight, in MB/s per sender:

| Connections | Cubic | BBR |
|---|---|---|
| 1 | 57 | 58 |
| 4 to one machine | 114 (once 60) | 114 (once 56) |
| 12 to one machine | 114 | 108 |
| 4 to each of two machines | 230 | 224 |

A pair of these guests behaves like two bonded links. Four streams used four of the twelve pairs, and often one link of each.

The relay weights work as intended: a relay that lost 23% of its CPU time got 15 to 21 MB/s of each host's 86, instead of a third.

The balancer then undid the placement. Its handovers put two streams on one pair, which carried 88 to 90 MB/s with up to 6.8 MB
unsent, against 1 to 3 MB on the other pairs. It still leaves primaries uneven, such as 3, 2, 2 and 1.

## The tail

At 84,000 to 96,000 writes/s, a batch's transit to the primary took 80 ms at the median and 230 to 320 ms at p99, and that to the backup
30 ms and 140 to 310 ms. Appends took 2 to 4 ms, and streams almost never lacked credit. 1 to 3% of the bytes between recovery machines
were retransmitted.

| Attempt | Result |
|---|---|
| BBR inside the sites too | Backup transit p90 from 54-107 to 50-99 ms; p99 and lag no better. Dropped. |
| Send the oldest request again on another path after 80 ms, for at most 1 in 32 (381e229, reverted) | Switched every 10 s within one run, at 80,000 writes/s: commit p99 of the four hosts 580 to 1,090 ms with it, 500 to 740 without. The stalls probably affect a whole machine. |
| Disk traffic slows the guests' network | Wrong. With 230 MB/s of direct reads and 100 of writes per recovery machine, the cap was 576 MB/s against 587. |
| A minimum retransmission timeout of 50 ms (914bd3b) | Without loss between the sites, nothing: 1.5 and 4.5 s against 3.9 and 1.3 s at 92,000. Kept for the next table. |

## Loss

1% each way, 1,448-byte segments, 16,000 writes/s. Lag p99 of three consecutive 30 s steps:

| Build | Guests | Lag p99, s |
|---|---|---|
| Before the credits | B | 0.83, 0.80, 0.84 |
| Credits, eight streams, more connections | A | 0.63, 1.01, 1.02 |
| The same | B | 1.24, 0.94, 0.90 |
| With the 50 ms timeout | A | 0.73, 0.78, 0.80 |

Twice the streams send twice the batches, and each batch can lose its last packet. Before Linux 6.15 the timeout cannot be set, and
this small regression remains. At 32,000 writes/s the first two rows were 0.92 and 1.24 s, and 1.19 and 0.90 s.

## What limited it then

[transport.md](transport.md) continues from here. The slowest recovery guest, since every stream has a fixed pair of machines and plain TCP does not. Merging adds 180 to 530 MB/s of reads
to each disk once thinned history has filled its share of the 24 GB. Not built: moving a copy off a slow machine, and smaller batches.

## Seen in the final runs

- The overflow at 80,000, the first alternating run of 0.4.0 and the 10-minute run of the full site used c89feec with the 50 ms timeout; the
  later runs used 9587edd.
- The balancer takes the rates of an initial copy for load. On guests A it made eight handovers and moved a copy within 50 s, and the
  highest lag of that run was during the move.
- Uniform writes first failed: `fdatasync` of the sparse volumes returned ENOSPC on the guests' root file systems, with 20 GB free. Plain
  fio did not reproduce that in 45 s, and ext4 on a loop device worked. The cause is unknown.
- `nbdcopy` of an image with 2.7 million scattered blocks ran at a few MB/s; `verify` compared the same data in 57 s.
- 128 concurrent `nbdcopy` processes with default settings made some image reads time out after 10 s, which failed one copy.
