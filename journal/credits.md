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

## Figures of that build

### Sustained rate of one group

4 hosts, 3 source and 4 recovery appliances. The group has 8 volumes of 200 GiB and a 4 GB journal. Writes are Zipf-distributed (0.99)
over a prefilled 2 GiB of each volume, with up to 512 in flight per volume.

**One group sustained 72,000 writes/s for 10 minutes with a lag p99 of 0.93 s.** That is 52% of the cap, so the target of 85% is
**missed**. These are all runs of that length, on two sets of guests:

| Guests | Cap, writes/s | Offered | Lag p50 / p99 / maximum, s | Host p50 / p99, ms | Restore |
|---|---|---|---|---|---|
| B | 137,000 | 72,000 | 0.32 / **0.93** / 2.7 | 3.0 to 4.8 / 10 to 18 | Exact |
| A | 117,000 | 66,000 | 0.38 / 1.25 / 2.9 | 3.2 to 4.7 / 10 to 20 | Exact |
| A | 110,000 | 80,000 | **A host overflowed** after 14 s. Stopped after 2 minutes without a point. | | |

In the first row, each recovery disk wrote 254 MB/s and read 242 MB/s, and the recovery CPUs were about 60% idle. The slowest recovery
guest limits the group, because a point needs every stream.

That run was the last of three that alternated with 0.3.0 on guests B. The others took three steps of 30 s. Each cell is the lag p99 in seconds:

| Run | Version | 40,000 | 48,000 | 56,000 | 72,000 | 84,000 | 96,000 |
|---|---|---|---|---|---|---|---|
| 1 | 0.3.0 | 0.85 | 0.93 | 1.41 | | | |
| 2 | 0.4.0 | | | | 0.64 | 0.63 | 0.84 |
| 3 | 0.3.0 | 2.31 | 0.84 | 1.49 | | | |
| 4 | 0.4.0 | | | | 1.01 | 1.00 | **Overflow** |
| 5 | 0.3.0 | 0.87 | 1.17 | 3.35 | | | |
| 6 | 0.4.0 | | | | 0.93 | | |

The restores of 0.4.0 were exact; those of 0.3.0 were not checked. At 48,000 writes/s, 0.3.0's host p50 was 3.5 to 13 ms and its p99 9 to 41 ms.

| Other load, on guests A; one run each | Writes/s | Lag p99, s | Note |
|---|---|---|---|
| Uniform over the whole of the sparse volumes (`--distribution random`), 25 s per rate | 24,000, 36,000, 47,000 | 0.38, 0.44, 1.29 | The hosts could not write the offered 48,000, and their p99 reached 317 ms at 36,000. Their volumes were on a loop device. `verify` passed. 0.3.0 had 0.79 s at 24,000, and fell behind at 36,000. |
| 1% loss each way and 1,448-byte segments, three steps of 30 s | 16,000 | 0.73, 0.78, 0.80 | Up to 1.24 s with the retransmission timeout of Linux before 6.15 |

In synchronous mode with one write in flight per volume, host p50 was 54 ms and p99 62 to 65 ms, against 52 to 57 and 56 to 68 ms in 0.3.0 (8 s each).

### The full site

40 hosts on 10 machines, and 8 appliances per site. One group has 600 volumes of 500 GiB and an 8 GB journal. fio writes 150,000 times a
second, Zipf-distributed over 64 MiB of each volume, because the disks are small. The cap was 340,000 writes/s. In the first two runs, the
sequencer's appliance and a recovery appliance are killed, after 64 and 34 s, and stay down.

| Run | Result | Host p99 / longest write, ms |
|---|---|---|
| Two appliances fail, 10 minutes | No overflow. Lag p50 0.40 s, p99 2.9 s, maximum 4.2 s. The 35 hosts whose restore was hashed were exact. | 12 to 16 / 182 |
| The same, 150 s | No overflow. Lag p50 0.64 s, p99 5.1 s, and 6.0 s near the end. The 25 hosts whose restore was hashed were exact. | 12 to 17 / 90 |
| A burst of 375,000 writes/s for 20 s | 274,000/s were committed, and hosts overflowed. Points resumed about 25 s after the burst, with the load continuing; the target is 60 s. | 15 to 48 / 115 |

After 6 minutes of the first run, **compaction fell behind and recovery disks filled**. The disks were 97 to 99% busy. One appliance's
copies all left the in-sync sets, so the group was degraded, and `image open` was refused right after the load. A minute later, half of each disk was free.
