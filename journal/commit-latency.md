# The latency of a commit, after etcd

## Problem

[Witnesses](commit-witness.md) took a failed-over commit from 19.5 ms to 1 ms. The targets are 0.6 ms, a synchronous commit within 1 ms of the round trip, and
200,000 and 70,000 writes/s at depth 32, with 8 hosts and 4 appliances on tmpfs.

## Rooflines

They assume 30 µs per hop between processes on an awake core, 5 µs to compress 8 KiB, and 0.25 ms per sync of the disk. These are estimates.

| Row | Serial steps | Limit |
|---|---|---|
| Synchronous commit | The round trip, and 10 hops: client, sequencer, relay, backup and witness, each both ways | The round trip plus 0.3 ms |
| At depth 32 | 256 writes per such time, with the measured round trip of 2.5 ms | 91,000/s |
| Failed-over commit | 8 hops: client, sequencer, backup and witness | 0.24 ms |
| At depth 32 | Four event loops. A write takes 4 µs to receive and 2 µs to handle, and a batch of 16 takes 12 messages or job completions of 10 µs | 300,000/s |
| Both, with 40 hosts on a disk | Two syncs in sequence, of the copies and of the witness. No step depends on the site's size, if each appliance has a disk | 1.0 times. One shared disk must serve up to 12,000 syncs/s, and 16,000 with the hosts' |
| Test image | The failed-over path without the sequencer | At least the failed-over rate |
| pgbench, one client | A failed-over commit instead of a local write, in a transaction of about 1 ms | 85% |

## Measurements

fio on an idle 32-core guest, 2 or 3 s per cell, three alternating runs; no data was verified in these. Latencies are p50 in ms, and rates are thousand
writes/s at depth 32. The link's measured round trip was 2.4 to 2.6 ms. Each line after the second changes only what it names.

| | Synchronous | Rate | Failed over | Rate | Test image, rate |
|---|---|---|---|---|---|
| Witnesses alone (8e5686e9) | 4.23, 4.11, 4.23 | 34, 34, 33 | 1.04, 1.07, 1.04 | 64, 77, 73 | 77, 82, 78 |
| Coalesced writes, foreground and inline jobs, and the event loop on epoll (93830912) | 4.29, 3.85, 3.98 | 35, 37, 37 | 0.95, 0.82, 0.88 | 88, 98, 95 | 95, 101, 103 |
| No inline appends | 3.98, 3.95, 4.11 | 37, 38, 36 | 0.93, 0.91, 0.93 | 94, 100, 97 | 102, 107, 104 |
| **Copies and witnesses poll between the steps** | 3.79, 3.52, 3.62 | 39, 39, 39 | 0.78, 0.77, 0.75 | 98, 101, 101 | 110, 106, 110 |
| A batch per 500 µs instead of 250, and one call per witness | 3.95, 3.98, 4.11 | 37, 37, 37 | 0.92, 0.91, 0.82 | 93, 95, 94 | 103, 101, 100 |
| Messages up to 256 KiB on the event loops, instead of 32 | 4.01, 4.05, 3.98 | 45, 43, 46 | 0.82, 0.79, 0.77 | 105, 95, 97 | 102, 97, 101 |
| Work above 16 KiB on other threads | 3.85, 4.15, 3.95 | 39, 36, 38 | 0.77, 0.83, 0.95 | 97, 93, 100 | 107, 103, 104 |

- The changes of the second line were not separated on the idle guest. They cut the event loops' time per failed-over write from 45 to 34 µs. On a busy machine,
  the same changes without the new event loop cut it from 47 to 34 µs (one run).
- Inline appends gain no measurable latency on an idle machine. They stay because they save the workers' 100 µs of CPU time per write at depth 1.
- Polling was kept. It doubles the loops' CPU time in synchronous mode, and runs only for streams whose clients wait.
- Large messages on the event loops were not kept. They would use one TCP connection per relay on the WAN, and delay pings.

## What gained nothing

These ran on a busy machine, in alternating trials.

| Idea | Result |
|---|---|
| Group commit with one to three failed-over batches in flight, or with a batch per 0.5 or 1 ms | 78,000 to 99,000 writes/s, against 103,000 to 132,000 without in the same rounds. Batches already hold 14 writes, because they wait for the previous one's compression. |
| One or two view confirmations in flight, shared by all reads | 175,000 to 225,000 reads/s against 190,000 to 215,000. The reads of one turn of the loop already share a confirmation, which overlaps their jobs. A lease would remove it, but no promise may depend on one. |

The wrong guess was that batches were too small.

## What remains

[Performance](../docs/performance.md#every-mode) has each row against 0.5.0. Most targets are missed. With 40 hosts a commit takes two to three
times as long as alone, and six times in one run. The shared disk is the probable cause; appliances with their own disks were not measured.

The profile of the event loops is flat, and trivial functions take as many samples as system calls do, which suggests cold caches. A hop takes about 100 µs
on these guests, not 30, so the number of hops decides.

| Not built | It would save |
|---|---|
| Each copy reports its position to the witness, which records the lowest | One hop of 8 |
| Compress while the grant is in flight | About 0.3 ms of 2.6 at depth 32 |
| A grant that overlaps the commit | Two hops; [the designs](failed-over-writes.md#designs-for-two-round-trips-none-built) all cost a promise |
| An event loop per stream | The queueing behind other streams, at loops that are 80% busy |
| Let the relay forward a synchronous batch in parts | The store-and-forward time of a whole queue at depth 32 |
