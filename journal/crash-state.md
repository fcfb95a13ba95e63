# What a host compares after a crash

## Problem

Version 0.3.0 had one record for both a killed process and a power loss: a bitmap of at most 8,192 regions. 250 uniform writes
per second on 500 GiB marked 184 GiB of it within 15 s, and each marked range then cost a round trip. The whole group had no points meanwhile.

## A killed process

The page cache survives, so only the writes that the recovery site had not committed can differ.

| Option | Verdict |
|---|---|
| Keep the uncommitted records in shared memory | Rejected on paper: one more copy of every write, and a restart leaves a gap anyway |
| **Keep their extents in shared memory, and compare them** | Chosen: 32 bytes of stores per write |

The ring counts only if the write log beside the volume names it, which ties it to one boot, one page cache and one disk.

## A power loss: the first design

| Option | Verdict |
|---|---|
| Mark regions ahead | No wait, and no bound. It is the fallback, and the `mark_ahead` setting. |
| Regions under an LRU budget | Rejected by calculation: 4 GiB are 64 regions of a 500 GiB volume, and each eviction needs a sync and a remote commit, so uniform writes would stall for a round trip of the link |
| **A group-committed extent log, with a budget of 4 MiB chunks for hot and sequential writes** | Chosen. A scattered write waits for one sync of a sector. |
| Sync that log after the local write | Unsound: the kernel may write the page first, and nothing would then name it |
| Acknowledge from shared memory, and delay the local write until the log is synced | The only design with both the bound and no wait. Not built: a local write error could no longer reach the client, and reads and restarts would need an overlay. |

The log gives way to regions when it is stored more than 500 times a second, or 60% of the time, because it would otherwise limit the
write rate. The bound does not hold then. The first threshold was 20% of the time, which 250 writes per second exceeded on a shared disk. With
that disk down to about 100 flushes per second, the final one gave way too.

## Results

One sparse 500 GiB volume in a group of two hosts, ext4, 40 ms between the sites, 15 s of 250 uniform 8 KiB writes per second from fio. A power
loss is a kill and the deletion of the write log. Three alternating runs on a shared 32-core machine with a load average of 14 to 52; `verify` passed after each run of the new version.

| | 0.3.0 | New |
|---|---|---|
| Kill: from the start to a new point | over 20 s each | 0.34, 0.33, 0.33 s |
| Power loss: marked | 184, 185, 187 GiB | 1.01 GiB each |
| Power loss: to a new point | over 20 s each | 0.54, 0.52, 0.43 s |

The changes in the order in which they were made:

| Change | Time to a new point |
|---|---|
| The extent log, with every chunk hashed without a listing | 5.1 s, spent on holes |
| The same, with one listing for all ranges of 1 MiB or more | 0.5 s |
| The ring as well | 0.33 s |

A wrong first measurement showed 0.7 s for 0.3.0. It ran within 20 s of the initial copy, when the whole volume is one marked range.

## The cost for writes

Three alternating runs of 2 to 4 s on an idle machine. They compare whole versions, so the rows at full rate include the new write path. One
`verify` of the twelve did not end within its 6 s; the others passed.

| Load | 0.3.0 | Current |
|---|---|---|
| 250 writes/s on 256 MiB: p50 / p99, µs | 200 / 510, 367 / 684, 346 / 750 | 202 / 481, 358 / 659, 461 / 864 |
| 250 writes/s on 500 GiB | 545 / 1,122, 733 / 1,319, 725 / 1,368 | 498 / 1,221, 774 / 1,352, 913 / 1,630 |
| The same with `mark_ahead` | | 224 / 610, 305 / 700, 350 / 807 |
| 500 GiB at depth 1, writes/s | 4,438, 2,482, 2,556 | 4,739, 6,211, 4,942 |
| 500 GiB at depth 4, writes/s | 9,434, 8,125, 8,510 | 14,348, 17,049, 12,895 |
| Sequential write plus flush, share of `nbdkit -t 1` | 0.39, 0.40, 0.41 | 0.54, 0.39, 0.43 |

Two targets were missed. At 250 writes/s, 500 GiB against 256 MiB is 2.0 to 2.5 times at p50, where 1.15 was the aim. `mark_ahead` reaches 0.8 to 1.1, but
0.4 ms on a scattered page write was judged cheaper than hours without points for a whole group. Write plus flush stayed near 0.4 of nbdkit, against 0.9. Marks
are unlikely to be the cause, with one wait per 512 writes; it was not profiled.

## The second design: deferred writes

The first design missed its latency target, and its bound lapsed in five ways.

| Lapse | Change |
|---|---|
| Fast scattered writes switched to marking ahead | Such writes are deferred, so the sync of the log no longer limits them. Marking ahead and `mark_ahead` are deleted; `a410f7f` has them. |
| Writes kept the regions of the initial copy marked for good | A checkpoint retires every earlier mark, and marks the backlog again. |
| Nothing was retired during a resync, or while fenced | The same. A planned failback soon after an initial copy had read the whole device. |
| 10 s of writes can exceed any bound | A checkpoint starts after 512 MiB. During its sync, writes beyond 3 GiB are delayed in inverse proportion to the remaining budget. A hard stop would have lasted as long as the sync. |
| Overwriting all fingerprints made the volume unknown after a power loss | Earlier intact fingerprints, or sampled blocks, replace them. |

| Way to avoid the wait | Verdict |
|---|---|
| Write the page at once, and sync its mark concurrently | Unsound. By estimate, writeback under load wins that race in one of 200 power losses. |
| Send the extents with the grant request, and keep them on the sequencer | Rejected on paper: it fails for a site's power loss, and for a group with one host. |
| Skip marks for writes into holes, and compare the two extent maps | It helps only sparse files, which is the benchmark and not a database. |
| **Acknowledge from shared memory, and write after the mark** | Chosen, for asynchronous writes without FUA, which a write cache may lose anyway. |

The two objections to it had smaller answers than expected. Reads need no overlay, because they can wait for the batch. A failed write is kept and
retried, and fails the flushes meanwhile. The price is that a killed splitter's file lacks about 5 ms of unflushed writes until the next start, and
loses them with `runtime_directory`. The start detects that loss and refuses the old clients. `defer_writes = false` avoids both.

Wrong on the way:

- The ring was trusted only if all of its pages were cached, like the one-page write log. One evicted idle page discarded acknowledged writes. A review found it.
- With a full ring, writes went to the volume directly. 32 workers then spun on the inode's lock, for a third of the workers' samples. They now wait for room.
- Eight writes in 10 s made a chunk hot, and a previous run's marks were not counted. A kill and a power loss at 5,000 writes/s on 32 GiB then read 4.4 GiB.
- A start synced the whole volume before it checked the fingerprints. A new point came 1.97 s after a kill; it now syncs those blocks only.

## Write plus flush

A trace showed no needless sync: a cycle was nbdkit's, plus a grant and two thread wakeups, all in sequence. The figures are the median share of nbdkit's rate in nine alternating
runs of 0.8 s, on an 8-core guest that also runs both sites.

| Design | 1 host | 8 hosts |
|---|---|---|
| A worker syncs when the flush arrives | 0.73 | 0.68 |
| It starts after the write that is predicted to precede a flush | 0.95 | 0.79 |
| **That write also starts its writeback with `sync_file_range`** | 1.12 | 0.93 |

Syncing on the event loop would save both wakeups. It was not built, because a log's syncs would stop the host's other volumes.

## Reads of a block device

A prefilled loop device of 1,100 MiB, by the device's counters. No step added more than 1 MiB to its page cache.

| Step | MiB read |
|---|---|
| Initial copy | 1,100 |
| Failback after a planned failover with 100 writes | 1 |
| Failback after an unplanned failover | 1,102 |
| From a kill to a new point, 0.3 s | 16 |
| From a restart after a trim to a new point, 0.3 s | 3 |
| The background comparison after that restart | 1,097 |
| Failback after a planned failover and a restart of the splitter | 1,101 |

The last two stay: nothing shows that a device is unchanged after a stop. The comparison continues at its offset, but must cover the whole device after the last start.

## Final runs

docs/performance.md has them. A first series used one trial of 10 s per cell, about a minute apart, on three guests whose speed varied more than the effect:

| | 0.3.0 | Current |
|---|---|---|
| p50 on 500 GiB over 256 MiB | 1.65, 1.57, 2.11 | 1.37, 1.22, 0.80 |
| On a busy disk | 4.32, 3.72, 3.33 | 2.51, 1.88, 0.50 |
| Write plus flush, 1 host | 0.46, 1.01, 0.65 | 1.22, 0.98, 0.99 |
| 8 hosts | 0.68, 0.70, 0.65 | 0.84, 0.71, 0.95 |

The 2.51 was first blamed on page faults of the ring, which `cluster up` keeps on the disk. Moving the ring to tmpfs changed nothing. The benchmarks now alternate trials of 1 s.
On the guest of those runs, a write with its grant took 0.5 to 1 ms against nbdkit's 0.13 to 0.24, which an early sync cannot hide; hence 0.53 to 0.68 with one host.

Whole-range writes are limited by the guest and not by the marks: nbdkit is no faster, and a profile shows ext4's allocator and the first touch of new pages. Their p99 at saturation
rose from 4 to 50 ms. The likely cause, not confirmed, is that a full ring waits for a sync of the state file behind the checkpoint's writeback. Storing the next batch's marks during the current batch is untried.
