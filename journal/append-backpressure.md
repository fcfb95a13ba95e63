# Slowing appends when trimming falls behind

## Problem

The journal must stay within 25% of `journal_size`, but a stream is trimmed by one thread that can be slower than its appends.
With a 64 MiB journal and 400 MB/s of incompressible 64 KiB writes, status showed 2.5 times the size.

## First design: a local throttle (replaced)

`journal_bytes` as a multiple of `journal_size`, median and maximum over 8 s. Single runs on tmpfs, on a 32-vCPU machine shared
with builds and tests (load average 40 to 90), so differences below about 20% mean nothing.

| Rule | 200 MB/s | 400 MB/s | 800 MB/s |
|---|---|---|---|
| Delay appends if a sixth of the log is trimmable, measured between maintenance steps | | 2.51, 4.31 | |
| An eighth, measured every 2 ms; appends may refill what the last step released | 0.94, 1.62 | 1.22, 3.18 | 3.05, 4.32, overflow |
| Also limit uncommitted batches to an eighth of the stream's share, instead of 128 MiB | 0.99, 1.24 | 1.16, 1.40, overflow | 1.30, 1.60, overflow |

The first rule left the flag unchanged during a step of up to 256 MiB. After the second, the guess was that the coordinator
published trim points too late. A trace showed the log growing at full speed while appends were being delayed: up to 128 MiB had
already been admitted and was still on its way to the disks.

This throttle knew only its own stream's backlog. It could not bound the sum, because nothing limited what arrived before the next
trim point, and it delayed appends whenever an eighth of a log was trimmable, which every large trim step causes.

## Second design: log limits (kept)

The coordinator hands out limits that add up to 1.2 times `journal_size`, with the polls that it sends anyway. A limit is on bytes
stored, not on bytes appended, so a stream refills what it trims without a round trip. That is the difference from variant A of
[trim-control.md](trim-control.md), which locked itself at a low rate. A lowered limit stays reserved until the reply confirms it, so
the bound does not depend on timing.

64 MiB, 2 hosts, 2 appliances, incompressible 64 KiB writes for 6 s, about 80 samples. Two alternating runs of each commit on tmpfs, on
a shared 32-vCPU machine with a load average near 60. Each cell is the maximum of `journal_bytes` over `journal_size`, and the
replicated MB/s.

| Offered | Local throttle (`f78626b`) | Log limits |
|---|---|---|
| 420 MB/s | 1.08 at 277; 1.22 at 290 | 1.20 at 373; 1.20 at 419 |
| 840 MB/s | 1.39 at 291; 1.28 at 323 | 1.19 at 399; 1.19 at 417 |
| Closed loop | 1.33 at 327; 1.32 at 284 | 1.20 at 392; 1.20 at 468 |

Rejected without building:

| Option | Why not |
|---|---|
| An equal, fixed share per stream | One busy stream among 40 would get 1/40 of the history, or no room for a batch |
| Limits in the etcd value of the trim point | A transaction for every change of demand, which every appliance receives |
| Counting a backup's whole log | It can be larger for good, when it skips re-encoding. Nothing would trim the difference, so only its backlog counts |
| Writing the replica from several threads | Buffered writes to one file take the inode's lock, and they are about half of a trim |

## Cost

Backpressure turns an oversized journal into lag, and then into an overflow. Where waiting cannot help, the limits give way instead:
without a coordinator or an etcd quorum. The journal can then exceed the bound. At first they also gave way during a rebuild, which
suspended trimming; see [rebuild-under-load.md](rebuild-under-load.md).
