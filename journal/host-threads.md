# A host on several cores

## Problem

Four volumes of one host were no faster than one: 66,000 writes/s, against a target of 250,000. In a profile, the event loop spent 31% of its time in
`recv`, 21% in `pwrite` and 15% in `sendmsg`. A quarter of the total was inside the wakeups that these calls issue.

Unless a table says otherwise, figures are from an idle 32-vCPU guest, in three alternating runs of `a302b08` and `6e83d47`, with fio trials of 2 s, tmpfs
and no thinning. Variants were switched at run time. The hypervisor withheld 130 to 220 vCPU seconds from each third run. `verify` passed for both unchanged builds.

## Roofline

| Row | Limit | Reached |
|---|---|---|
| Four volumes | Ordering takes about 2.7 µs per write on the loop: 370,000/s. The link carries 467,000. With 256 writes in flight, 250,000/s also needs a latency of 1.0 ms. | 190,000/s at 1.3 ms |
| 8 hosts at depths 1, 4, 32 | A [minimal server](host-path-cpu.md) with one plaintext grant reaches 79, 226 and 678 thousand/s. At depth 32, 80 µs per write and about 14 for the tools fill 32 cores at 340 thousand, which is 4.1 times QEMU's mirror. | 47, 130, 237 |

## Options

| Option | Verdict |
|---|---|
| One runtime per volume or stream | Rejected on paper. A stream's volumes share tickets, coverage and the buffer, and the simulation cannot find races. |
| **One loop decides, and other threads make the system calls** | Chosen. A volume's batch of inline writes was already a job, so the protocol did not change. |
| One thread per connection that receives, writes and replies | Not built. It would save one handoff and one cross-core copy, but a blocked write would delay the connection's replies. |

An [earlier queue of jobs](write-path.md#a-queue-of-ordered-jobs) lost because it also ran below saturation.

## Each change by itself

Four volumes at depth 64 each; a cell is the mean of a run's two trials.

| | Thousand writes/s | CPU µs per write |
|---|---|---|
| `a302b08` | 68, 64, 52 | 62, 65, 76 |
| Batches of writes on foreground workers, and the epoll loop | 104, 103, 91 | 65, 64, 70 |
| Also readers from 10,000 writes/s, which send the replies; no polling in either | 166, 182, 137 | 70, 70, 78 |
| **Readers and workers poll for up to 100 µs** | 179, 200, 141 | 79, 74, 85 |

No trial overflowed the buffer. On a machine with a load average above 20, some did. There, the epoll loop with the new polling gave 74 and 75 against 62 thousand, and
sending the replies on the reader raised 156, 106 and 130 to 164, 190 and 167.

Eight hosts with one volume each, in thousand writes/s:

| | Depth 1 | Depth 4 | Depth 32 | Its CPU, µs |
|---|---|---|---|---|
| `a302b08` | 42, 48, 14 | 98, 126, 45 | 197, 228, 88 | 91, 90, 123 |
| Handoffs whenever the loop is busy (`6e83d47`) | 47, 47, 21 | 128, 128, 51 | 191, 203, 111 | 107, 100, 111 |
| **No handoffs** | 46, 48, 24 | 128, 132, 69 | 232, 242, 143 | 81, 78, 92 |

**The wrong guess** was that a busy loop is reason enough. One volume's requests pass through the threads in sequence, so they only take longer. The loop now
counts as saturated only if the batches of several volumes overlap. That rule came after these runs.

## The event loop uses epoll directly

That loop was [once reverted](host-path-cpu.md) for gaining only 5 to 7%. It is back because Asio does not expose the time for which a loop is busy, which
the saturation needs, and because a post to a running loop costs no system call. At 50,000 writes/s its gain in CPU time was within the noise.

## Other reductions

| Change | Effect |
|---|---|
| Batches above 1 MiB from 50 MiB/s on, not 125 | 99, 100, 105 against 106, 106, 111 µs per write at 50,000 writes/s. The p99 rose from 0.78 to 0.95 ms, and a batch is up to 12 ms older. |
| Two relays per stream | A host has bulk connections to two relays, unless they are slow. Not timed. |
| The page cache has up to 16 shards | Not timed. `find` took 0.3 µs per write in one profile. |
| No aligned copy of a log write where the file has no direct I/O | At most 0.6 µs by the profile. With direct I/O the copy stays: frames begin at any offset, so it would need padding in the log's format. |
| Up to 16 I/O threads and 64 jobs | Not timed. Threads start on demand. |
| Background threads that never yield | 2 to 4 µs less, but a p99 of 1.5 ms. Not kept. |
| One grant request in flight while clients are not latency-bound | No gain on the loaded machine. Not kept. |
| TLS transfers of 1.2 MB, not 256 KiB | The same |
