# The splitter's write path

## Local write first, GSN second

The starting design requested the GSN in parallel with the local write. A watermark then has to stop below every write whose
local result is still unknown, and a failed write already has a GSN. Here a write becomes a record only after it has
succeeded locally. The order of records is the order on the disk, and the rule "no watermark passes a failed write" holds
by construction. A cached 8 KiB write takes about 3 µs and the grant request leaves at the end of the loop iteration anyway,
so nothing is lost; a write that goes to a worker thread pays the two waits in sequence.

## No range lock for resync reads

A resync read of 512 KiB of scattered blocks can span the whole volume, and locking that span would stall clients for the
length of up to 128 cold reads. Instead the read registers a watch, and the bytes that clients wrote meanwhile are cut out
of the resync records, because those writes have records or dirty marks of their own.

Two variants were rejected on paper. Marking such blocks dirty again never ends on a hot log block. Cutting the bytes out
and opening a range at once is wrong: the covering write may be unacknowledged and unnumbered, so the range would open
with neither version of the block. The same holds when a recorded write clears dirty bits. Both now require the write's
GSN before a range opens.

## Write-intent regions

Regions are 16 MiB or 1/8192 of the volume, so the bitmap is 1 KiB and the whole state is one write and one `fdatasync`.
With 4 MiB regions, a 100 GB volume at 1,000 uniform writes/s would touch a region every 25 s, and most writes would wait
for the state file. Large regions cost hashing after a crash, not link traffic: 16 bytes per 4 KiB that holds data.

## Overflow

The first version admitted a record whenever there was space. In sustained overload each commit then admits a few writes per
connection, and each of them retains a 256 KiB receive buffer that the accounting does not see. This was found by reading,
not measured. A volume now keeps dropping until a quarter of the buffer is free.

A burst at a tenth of the reference scale (8 hosts, 32 MiB buffers, a 200 MB/s link, 123 MB/s of base load, 10 s at 300 MB/s,
incompressible; one run each on a shared machine): points resumed 10.3 s after the burst with uniform addresses and 5.3 s
with zipf. Sending every byte would take 13 s; dirty tracking sends an overwritten block once.

## Resending

| Attempt | Result with 8 MiB at 100 KB/s and 800 ms, in simulated time |
|---|---|
| Duplicate the oldest batch after a stall only if its relay answers no probe; copies wait 5 s for a missing predecessor | 21.5 MB on the link, not finished after 200 s |
| Copies wait 60 s | 10.0 MB |
| The silence timeout follows the probes' round trip, not the lowest latency of the last 20 s | Under 9.4 MB, the test's bound |

The wrong guess was that the splitter's own timeouts caused the resends. Most came from the copy, which discarded a batch
whose predecessor was queued in another relay.

## Bugs that the simulation found

- After a crash the lag was counted from the restart, so a lagging group looked healthy. It is now reported as unknown.
- A failback reset the volumes' old-disk counters but not the writer's, so the next restart refused a good disk.

## One host's ceiling

At `be7d370`, on an idle 32-vCPU machine with tmpfs and 8 KiB writes from `tidemark-load`, three runs each:

| | Single-host group | Two-host group, one host writing |
|---|---|---|
| 8 volumes at queue depth 32, writes/s | 108,000 to 128,000 | 98,000 to 111,000 |
| Queue depth 1, p50 | 97 to 122 µs | 276 to 297 µs |
| Queue depth 1, p99 | 650 to 800 µs | 810 to 970 µs |

The aim was 150,000 writes/s. In a profile of the runtime's thread, two thirds of the time are system calls: `pwritev` 34%,
`recv` 18%, `sendmsg` 11%. In `journal/baseline.md`, one `nbdkit --threads 1` process reaches 116,000.

Commit `c8c9469` hands a volume's writes of one loop iteration to a worker thread when the host
exceeds 40,000 writes/s. It lost. The figures are from three alternating runs on a machine with a load average of about 80,
with 4 volumes at queue depth 64; it was not measured on an idle one.

| | Inline | Shared jobs |
|---|---|---|
| Writes/s | 72,000 to 79,000 | 57,000 to 62,000 |
| Runtime thread per write, user + system | 2.9 + 6.2 µs | 4.7 + 5.1 µs |
| Whole process per write | 17 µs | 22 µs |

The system time fell by a third of the expected amount, and the user time rose by more. Probable causes, not isolated: four
more coroutine frames per write, a linear scan of the writes in progress, and zipf's hot blocks waiting for each other.

## A queue of ordered jobs

The shared jobs above made writes to a hot block wait for each other. Commit `db97f27` instead gives a volume above 40,000 writes/s one
queue, whose single job applies all waiting writes in order, with their checksums and write log entries. Those were 45% of the busiest loop.

One host with one volume, on an idle 8-vCPU guest that also runs both sites; three alternating runs:

| Offered writes/s | Loop µs per write, inline | Queued | Host p50 in ms, inline | Queued | Total CPU µs per write, inline | Queued |
|---|---|---|---|---|---|---|
| 60,000 | 6.8, 7.0, 6.8 | 6.1, 6.4, 6.6 | 0.26, 0.34, 0.31 | 0.84, 0.41, 0.64 | 38, 40, 40 | 45, 42, 47 |
| 120,000 | 4.9, 5.1, 5.0 | 3.3, 3.3, 3.6 | 0.33, 0.50, 0.50 | 2.6, 1.0, 1.6 | 28, 30, 30 | 32, 32, 33 |
| 170,000 | 5.4, 4.7, 4.6 | 2.7, 2.6, 3.0 | 1.6, 1.6, 1.3 | 26, 15, 42 | 28, 26, 27 | 29, 28, 30 |

The inline build sustained 170,000 writes/s in two of the runs, and 153,000 in the other. So the loop needs under 5 µs per write on an uncrowded machine, and 9 in the headline.

In the headline that version gained nothing, and its profile showed why: when the rate dropped with writes still queued, each overlapping write
waited, and all of them woke after every job. Commit `16570a8` keeps queueing until the queue is empty. Thousand writes/s that the hosts
achieved on the 32-core machine without AVX-512, in three alternating runs with a 2 GB journal and 32 MiB volumes:

| Offered | Inline | Queued | Lag growth in ms, inline | Queued |
|---|---|---|---|---|
| 280 | 278, 280, 278 | 279, 279, 279 | 11, -78, 10 | -15, -55, -27 |
| 330 | 272, 290, 280 | 296, 308, 309 | 472, 676, 339 | 716, 892, 384 |
| 380 | 276, 295, 285 | 331, 343, 307 | 1,550, 1,090, 1,137 | 1,560, 686, 1,221 |

Overloaded hosts get 6 to 20% more, but replication then falls behind, so neither build sustains 330,000 there. With its cost in latency and CPU below
saturation, the queue was reverted. It would pay where the recovery site has machines of its own, if it started only when the loop is saturated; that
was not built.
