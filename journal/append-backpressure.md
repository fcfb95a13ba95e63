# Slowing appends when trimming falls behind

## Problem

The journal must stay within 25% of `journal_size`, but a stream is trimmed by one thread that can be slower than its appends.
With a 64 MiB journal and 400 MB/s of incompressible 64 KiB writes, status showed 2.5 times the size.

## Attempts

`journal_bytes` as a multiple of `journal_size`, median and maximum over 8 s. Single runs on tmpfs, on a 32-vCPU machine shared
with builds and tests (load average 40 to 90), so differences below about 20% mean nothing.

| Rule | 200 MB/s | 400 MB/s | 800 MB/s |
|---|---|---|---|
| Delay appends if a sixth of the log is trimmable, measured between maintenance steps | | 2.51, 4.31 | |
| An eighth, measured every 2 ms; appends may refill what the last step released | 0.94, 1.62 | 1.22, 3.18 | 3.05, 4.32, overflow |
| Also limit uncommitted batches to an eighth of the stream's share, instead of 128 MiB (kept) | 0.99, 1.24 | 1.16, 1.40, overflow | 1.30, 1.60, overflow |

The first rule left the flag unchanged during a step of up to 256 MiB. After the second, the guess was that the coordinator
published trim points too late. A trace showed the log growing at full speed while appends were being delayed: up to 128 MiB had
already been admitted and was still on its way to the disks.

## Cost

Backpressure turns an oversized journal into lag, and then into an overflow: at 400 MB/s the first two rules kept replicating and
the last did not. It was kept because an unbounded log ends in a full disk, which stops every group. Stopping appends outright was
rejected, because lowering `journal_size` or finishing a rebuild leaves a backlog of many gigabytes.

With 120,000 writes/s, 8 hosts and a 1 GB journal at load average 80, two of the eight streams were delayed for about half of the
time and the group overflowed. The effect on the headline on an idle machine was not measured; `appends_delayed` in a recovery
appliance's log shows when it applies.
