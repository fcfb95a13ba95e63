# Where a batch waits

## Problem

One group sustained 72,000 writes/s on separate machines, 52% of what plain TCP carried, with idle CPUs ([credits.md](credits.md)).

The figures are from the four-host layout of `docs/performance.md`. A temporary build logged each batch's time at every hop, and switched
between variants every 8 to 15 s within one run, mostly for two to four rounds. The hosts' buffers were enlarged, so that no variant
overflowed. The cap moved between 120,000 and 166,000 writes/s within two hours, so only figures in the same row compare.

## Profile

At 95,000 writes/s, before these changes, in ms, as a range over the machines:

| Wait | p50 | p99 |
|---|---|---|
| Host to primary | 78 to 94 | 170 to 225 |
| In the primary, for an earlier batch | 0 | 183 to 393 |
| For room in the log | 0 | 0 |
| Append and sync | 1 to 3 | 15 to 46 |
| Primary to backup | 14 to 44 | 122 to 348 |
| The whole commit | 130 to 142 | 461 to 786 |

The network is the limit. A machine's tunnel carries about 470 MB/s in both directions together, and 290 to 360 while its host withholds
CPU time. At 80,000 writes/s, single messages took 100 to 300 ms between neighbours that took 30, which points to lost packets.

## Each change by itself

| Change | Writes/s | Without, with | Decision |
|---|---|---|---|
| Weight the connections between the sites by transit time | 112,000 | Commit p99 809, 439 ms | Kept. Replies wait for earlier batches, so "least in flight" had been a round robin. |
| Batches of 1 MiB instead of 2, and messages to the backup of 512 KiB | 122,000 | 612, 461 ms (one round) | Kept, below 125 batches per second and stream |
| Batches of 512 KiB instead of 2 MiB | 110,000 | 533, 360 ms | Dropped. It took 2.7 more cores over all machines, partly for compaction. |
| Minimum retransmission timeout of 8 ms instead of 50 | 110,000 | 360, 291 ms | Kept, as 10 ms |
| Size the credit by a round trip that excludes the wait for commits | Overload, four streams | Commit p50 1,530, 1,223 ms | Kept. Congestion had looked like a long link, which raised the target to 2.2 s. Under overload the queue is still about 1 s, not 0.5. |
| `SO_RCVBUF` of 96 to 320 KiB inside the sites | 122,000 | Grant p99 42, 13 to 21 ms; retransmissions 302, 56 to 181 per second | **Reverted**; see below |
| 4 MiB in flight to a backup instead of 32 | 122,000 | Commit p99 576, 1,211 ms (one round) | Dropped. A slow sync then idles the link. |
| Pace sockets at 40 to 60 MB/s | 110,000 | 533, 585 ms | Dropped |
| BBR inside the sites | 110,000 | 533, 503 ms; 80% more retransmissions | Dropped |
| A window of about 1 MB per connection between the sites | 112,000 | 439, 312 ms | Dropped. It limits a connection to 25 MB/s at 40 ms. |
| Choose the backup's connection late, by delivery receipts | Overload | 551, 555 to 559 MB/s | Dropped |
| Damp the weights, in case they oscillate | Overload | 454, 462 MB/s | Dropped |

## Sending batches to either copy

[forwarding.patch](forwarding.patch) has this design, and applies to a74ed79. A relay sends a batch to the primary or to its backup, weighted by transit time. The backup
passes it on and keeps the bytes, and the primary's append names them. Ordering and commits do not change. It moves sending off a
slow machine without a handover, and uses both directions of a pair of machines.

| Load | Primary only | Either copy |
|---|---|---|
| 112,000 writes/s: commit p99, ms | 439 | 513 |
| Four overloaded runs, MB/s | 528, 378, 435, 353 | 523, 366, 491, 367 |

It gained in one run of four, and adds a path that can fail, so it was not merged. Both copies must still receive every byte, and that is
two thirds of a slow machine's traffic.

## Wrong guesses and failures

- **The locked receive buffer** was in the main branch for 40 minutes. The fault check then saw backups leave their sets without a fault, after
  stalls of 3 s that matched the kernel's `PruneCalled` counter. The throughput runs had `TCPRcvQDrop` too, which I had not looked at.
  The stall was not reproduced in isolation. `TCP_WINDOW_CLAMP` is untried.
- Compaction seemed to stop the network for a second. That second was the pause between two load steps. With up to 2 GB/s of disk
  traffic, three of four guests kept their plain-TCP rate.
- One run had only four streams, because the group was created before the last appliance had registered. The number never changes afterwards.
- At 122,000 writes/s, the balancer took the start of the load for a backlog, and its handovers turned a lag under 1 s into 38 s.

## What limits it now

The slowest recovery machine. Plain TCP gives a fast machine more of the load, but each of four machines holds half of the streams, and a point
needs them all. At 100,000 writes/s a host's buffer lasts 2 s, so a guest that is 10% too slow for 20 s causes an overflow.

The best short run held 112,000 writes/s, 85% of its cap, for 108 s with a lag p99 of 0.94 s, without thinning. That did not last: the final
run at 100,000 overflowed. A second one was stopped within its first minute, to remove the locked buffer. Under overload, the removal of a slow
backup lowered the throughput further, because its rebuilds restarted repeatedly. Placement does not measure each machine's capacity.
