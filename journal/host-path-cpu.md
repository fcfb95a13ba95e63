# Where the host path spends its time

## Problem

fio at depths 1, 4 and 32 reached 45, 120 and 260 thousand writes/s, at 80 µs of CPU per write or more. The targets are 2.5 times QEMU's mirror,
400,000 writes/s and 40 µs. [Grants](grants.md) had guessed that the client's wakeup was the limit at depth 1.

All figures are from idle 32-vCPU guests of AMD family 25, which has no AVX-512: 8 hosts, tmpfs, trials of 2 s. Guests differed by up to 15%, so only the
rows of one table compare. CPU per thread is from `schedstat`, functions from `perf record -e cpu-clock -g`, and delays from the scheduler's and system call
tracepoints.

## The guess was wrong: the grant thread was saturated

It took 22 µs per request, which allows 45,000 per second, and it was never idle at depths 1 and 4 or with the database mix. Its polling had hidden that: a
polling thread always shows a full core. In a trace it found the next request 4 µs after each reply.

Median µs of one write at depth 1, with the tracepoints' own cost. The second column has the thread pool, and also the two reverted designs below.

| Step | Before | After |
|---|---|---|
| Splitter: two `recv`, two `sendmsg` | 8, 32 | 8, 32 |
| Splitter: user code between them | 30 | 16 |
| Sequencer: `recv`, user code, `sendmsg` | 3, 14, 13 | 2, 3, 8 |
| The rest: queueing at the sequencer, and fio's wakeup | 128 | 50, of which 44 are the wakeup on an idle vCPU |
| From fio's send to its receive | 228 | 119 |

**The p99 is fio waiting for a CPU.** Half of the CPUs were idle, but this kernel packs wakeups onto busy ones. One wakeup in eight landed behind a worker, a TLS
thread or another daemon, and waited for its batch: 0.8 to 1.2 ms behind TLS and up to 3.8 ms behind a recovery worker.

## Roofline

CPU µs per 8 KiB write at depth 32. The limit counts only the stage's system calls, AES-GCM, LZ4 and CRC32C, at their cost in the profiles.

| Stage | Measured | Limit | Of the limit |
|---|---|---|---|
| Splitter loop | 15.5 | 10.5 | `recv` 5.1, `pwrite` 2.9, `sendmsg` 2.1, CRC32C 0.4 |
| Compression | 5.0 | 4.0 | LZ4 |
| Splitter TLS | 4.9 | 3 | One AES pass of 1.5, one send |
| Grant threads | 3.7 | Under 1 | The rest is polling. |
| Relay | 9.7 | 6 | Two AES passes, one receive, one send |
| Recovery TLS | 12.9 | 8 | Three AES passes, two receives, one send |
| Recovery workers | 14.1 | 10 | Writing, reading and freeing tmpfs files; CRC32C |
| Appliance loops, etcd | 5 | 0 | |
| Total | 71 | 42 | |

So 40 µs is below the limit of this architecture on these guests. Each part takes about half as long on an uncrowded machine: the loop of a single
host needs 8.4 µs. Wakeups matter little at this depth; the splitter's loop has 0.05 per write.

A server that only writes locally and waits for one plaintext grant reached 79, 226 and 678 thousand writes/s, with a p99 of 220 µs at depth 1. The depth 1 target
equals that floor. At depth 32, fio and its splitter take turns: in over half of the rounds they share a CPU, and the rate is the inverse of their summed time.

With the database mix, the splitters' loops take 70 µs per write at 150,000 writes/s, because each host wakes for almost every request; nbdkit takes 55 for the same reason. At 240,000 the
machine has 2 idle cores, and the busiest host's loop waits for a CPU longer than it runs. Its queue is the p99.

## Each change by itself

Three alternating rounds of separate builds; each row adds to the first. The very first deployment of the guest paid for the first touch of its memory.

| Build | Depth 1, thousand/s | Its p99, µs | Depth 4 | Depth 32 | Its CPU, µs |
|---|---|---|---|---|---|
| Grant and TLS threads that follow the load (`62d1e41`), on Asio | 41, 46, 47 | 1,057, 840, 799 | 145, 147, 146 | 213, 257, 258 | 114, 74, 75 |
| With epoll instead of Asio (`8ef0e8c`) | 48, 49, 49 | 831, 840, 807 | 151, 163, 154 | 266, 270, 267 | 71, 70, 72 |
| With epoll and our own TLS record layer (`fd8e839`) | 52, 55, 51 | 782, 733, 758 | 148, 173, 161 | 247, 274, 270 | 73, 64, 65 |
| With epoll and the three changes below | 52, 54, 58 | 453, 399, 346 | 148, 163, 162 | 254, 277, 279 | 77, 71, 70 |

**The epoll loop and the record layer were reverted.** They gain 5 to 7% and 8%, which does not justify replacing a library's event loop, or owning security code.

These were switched at run time in one deployment, one or two trials each:

| Change | Without | With | Kept |
|---|---|---|---|
| More than one grant thread | 55 and 138 thousand/s at depths 1 and 4; database mix p50 2.5 ms | 57 and 159; 1.7 to 2.0 ms | Yes. Each polls, so four fixed ones cost 70 µs per write at depth 1 instead of 34. |
| Background threads yield every 50 µs, within a budget (`b214bed`) | Depth 1: 48, 48, with a p99 of 807 and 831 µs | 55, 51; 481 and 692 µs | Yes |
| One TLS thread per process, not four | 69 µs at depth 32, lag p99 0.16 s | 62 µs, 0.81 s | Only at a low load |
| The relay frees a batch once sent (`3cd87c5`), and a preempted write is no blocked disk (`f134544`); with the yields, as separate builds | Database mix at 240,000: 173 and 196 thousand/s, p99 1.9 and 1.3 s | 216 and 219; 0.7 and 0.6 s | Yes. The gain is overstated: the first build's recovery workers also paid for first touches. |
| Compression on the splitter's loop while it waits for a grant | 72 µs at depth 32; 55 thousand/s at depth 1 | 65 to 69 µs; 57 | No: it lengthens the loop that limits a busy host. |
| ThinLTO with `-fno-plt`, as a separate build | 57, 159, 286 thousand/s | 60, 177, 276 | No: its recovery workers happened to be quieter, and every link would compile. |
| Huge pages for the heap | The same | 58, 171, 280 | No |
| Batches of 512 KiB, to stay in the cache | 68 µs | 68 µs | No |
| Batches of 128 KiB, at depth 1 | p99 594 µs, 214 µs of CPU | 297 µs, 263 µs | No |
| Reading 64 or 128 KiB of NBD requests per turn | 286 thousand/s at depth 32 | 277, 282 | No |
| No NBD reader thread | Depth 32: 286 on one guest, 244 on another. Headline: 214 to 229 | 336; 213 to 271. 189 to 212 | No |
| No polling for client requests | 57 thousand/s at depth 1 | 41 | No |
| Scheduler slices of 5 ms for background threads, or 100 µs for loops | p99 594 and 897 µs | 578 and 864 µs | No |

Not built, with the most that the profile allows:

- **A relay that forwards ciphertext** would save its two AES passes and its copies, about 7 µs. Every host would need WAN connections of its own to every
  primary through every relay, and the relay could no longer limit a group's bandwidth.
- **Threads that own socket, TLS and file** would save the handoffs between cores. One TLS thread per process shows their size: 2 µs on the recovery site and none on the relay.
- **Another cipher or record size.** Records already have TLS's maximum, and AES-128-GCM is its cheapest suite here.

## Page faults amplify a backlog

When lag passed 1 s, the relays' TLS threads went from 9 to 17 µs per write and compression from 5 to 16 or more. The likely cause is that growing queues touch new
memory, which these guests fault in at 0.25 GB/s. The relay held every batch until its reply, without needing it.

## The gap after a sequencer's failure had grown fivefold

Measuring failover times again showed 0.85, 0.72 and 0.76 s with 40 hosts, against 0.22, 0.16 and 0.16 s in 0.3.0. Every host opened its four grant connections at once,
and the new sequencer's loop ran 160 TLS handshakes before the last grant. Hosts now start on their control connection, and open the others at a random time within a
second (`efe41b0`). With 12 hosts on a loaded machine, the gap went from 0.47 and 0.76 s to 0.09, 0.11 and 0.24 s; 0.3.0 had 0.13 s there.

## A lost series

Six two-minute runs of `sparse-volumes --rate 10000` gave no result. Four exceeded their time limit while deleting the fragmented volume files. In one run of each version,
fio got EIO from the volumes, on a virtual disk that reported 73 GB free. All six runs on a second guest failed that way. There, fio alone got ENOSPC from `fdatasync` after
10,000 scattered writes to a sparse 500 GiB file, so that guest's ext4 is at fault; a splitter refuses writes after a failed sync.

## Many readers

128 concurrent `nbdcopy` processes, which [once timed out](credits.md), read a test image of 16 volumes of 128 MiB three times without a failure, in 13 to 16 s on one
loaded machine.
