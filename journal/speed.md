# End-to-end speed

The target for `bench/run headline` is 300,000 writes/s at no more than half of QEMU's CPU per write. The
[baseline](baseline.md) sustained 200,000 writes/s at 104 CPU seconds per million writes, which is 104 µs per write.

Unless stated otherwise, figures come from an otherwise idle 32-vCPU AMD EPYC virtual machine on a host with other tenants.
Profiles (`perf record -g`) come from a machine of the same kind with a load average of 40 to 120, so only their proportions are used.

## What the profile showed

- **Thread wakeups dominate at low rates.** `finish_task_switch` and the wakeup path were 16 to 21% of the splitter, and the caches are cold
  after each switch. A splitter with 6,000 writes/s used 35% of a core. The same build costs 124 µs per write at 75,000 writes/s and
  79 µs at 253,000, because busy threads find more work per wakeup.
- **Then memory copies.** Otherwise the profile is flat, except for LZ4. Each TLS hop makes three copies on each side.
- **First touch of memory** (`post_alloc_hook`) was up to 50% of the recovery site while the journal first filled.

## Each change by itself

Commit `f1d4af8` with one change undone at a time, in three alternating rounds, with volumes and a journal below the headline's:

```
bench/run --rate 200000 --duration 4 --journal-gb 1.2 --cluster volume-size=16777216
```

Every run sustained the rate and passed the restore check. The unchanged build's own runs span 4.8 µs, so only two differences exceed the
noise: batch size and the compression stage.

| Variant | CPU µs per write, by round | Median against unchanged | Host p50 in µs, by round |
|---|---|---|---|
| Unchanged | 89.3, 91.7, 94.1 | | 1012, 1008, 1114 |
| Compression in the relay | 96.7, 98.0, 96.9 | **+5.2** | 1335, 1303, 1180 |
| Batches of 512 KiB or 5 ms, not 1 MiB or 20 ms | 94.5, 96.5, 100.8 | **+4.8** | 1704, 1204, 1450 |
| io_uring as Asio's backend, not epoll | 93.2, 95.3, 93.9 | +2.2 | 1180, 1221, 1171 |
| LZ4 acceleration 1, not 4 | 90.3, 93.6, 96.0 | +1.9 | 1147, 975, 1130 |
| OpenSSL's AES-GCM, not intel-ipsec-mb | 93.5, 91.9, 93.8 | +1.8 | 2097, 1090, 1090 |
| glibc's allocator, not jemalloc with two arenas | 93.8, 93.4, 90.0 | +1.7 | 1270, 1106, 971 |
| Background threads without `SCHED_BATCH` | 91.8, 93.4, 93.0 | +1.3 | 1122, 1020, 1090 |
| Trimming reads whole segments, not only headers | 90.8, 92.6, 94.2 | +0.9 | 1122, 983, 1073 |
| Up to four overlapping grant requests at any interval | 90.9, 91.9, 96.8 | +0.2 | 1417, 1098, 1253 |
| TLS buffers per connection, not per thread | 90.8, 93.0, 90.1 | -0.9 | 1081, 1090, 954 |

- **Compression stage.** In the splitter, it costs the hosts 1.6 µs per write (35.5 against 33.9) and saves the relays 7.7 µs, because TLS and
  TCP carry half the bytes. Incompressible data was not compared; there it can only cost the hosts. `compression_stage = "relay"` remains.
- **epoll stays.** The io_uring variant defines `BOOST_ASIO_HAS_IO_URING` and `BOOST_ASIO_DISABLE_EPOLL` for `tidemark_io`. It replaces only
  the readiness waits; [real submission](#io_uring) came later.
- **`SCHED_BATCH`** was meant for the tail at queue depth 1, where a woken worker preempted the runtime thread for a whole batch. On the
  shared machine, in three alternating runs, p99 went from 860, 1163 and 750 µs to 244, 518 and 262 µs in a multi-host group. In a single-host
  group it was inconclusive: 391, 475 and 532 against 311, 643 and 422 µs.
- **Shared TLS buffers** gain no time. They stay because an idle connection no longer retains 512 KiB.

## The headline over time

Each row is one search with 6 s trials.

| Build | Sustained writes/s | CPU µs per write | Lag p99 |
|---|---|---|---|
| Baseline, jemalloc preloaded | 200,000 | 104 | 137 ms |
| Fewer grant requests, larger batches, jemalloc | 205,000 | 93 | 87 ms |
| Compression in the splitter, LZ4 acceleration, header scan, two arenas | 268,000 | 79 | 172 ms |

**The rate target is missed.** Offered 300,000 writes/s on the smaller layout above, `f1d4af8` achieved 251,000, 264,000 and 253,000, at 77 to
81 µs per write. The CPU target is met only if QEMU costs its reference figure of 170 µs; the baseline's run of the peers measured 137.

## The limit

The load is zipf-distributed over volumes too, so the busiest host receives 26% of it. At 310,000 offered writes/s the runtime threads of
the two busiest splitters ran 85% of the time and waited for a CPU the rest, at about 66,000 writes/s or 12.7 µs per write. About a
quarter of that is `recv`, a quarter `pwrite` and a third user space. The load generator and the link shaper share the machine, and most
threads waited for a CPU about as long as they ran. With equally loaded volumes (`--load volume-skew=0`) the hosts achieved 349,000
writes/s, but the recovery site fell behind (p99 lag 3.2 s).

The roofline estimate of 76 µs per write assumes no wakeups, cached data and OpenSSL's AES-GCM.

## AES-GCM

One core, 16 KiB records, three alternating runs on the shared machine:

| Library | GB/s |
|---|---|
| OpenSSL 3.0 | 2.9, 3.8, 3.6 |
| libgcrypt 1.10 | 4.1, 4.2, 4.0 |
| intel-ipsec-mb 1.3 (VAES) | 17.2, 17.1, 16.7 |

Kernel TLS is not available in this kernel. A record layer of our own would also save two copies per side, but would replace audited
protocol code, so only the cipher is replaced, through a provider. The baseline already has it.

## LZ4 acceleration

Microseconds and output bytes per 8 KiB block; the best of 7 runs on the shared machine:

| Data | 1 | 2 | **4** | 8 |
|---|---|---|---|---|
| The load generator's, 50% compressible | 7.4, 4,227 | 5.6, 4,227 | 4.0, 4,229 | 2.9, 4,235 |
| Executables | 21.7, 4,235 | 19.5, 4,374 | 16.9, 4,609 | 13.2, 4,978 |
| Random | 3.1 | 2.9 | 2.8 | 2.4 |

The generator's data flatters acceleration: real data pays in link bytes. 4 costs 9% there, and 8 would cost 18%. The journal re-encodes
sealed segments when it has time, so its space suffers less.

## Failures and wrong guesses

- **The faster cipher hardly shows end to end.** The microbenchmark predicted about 6 µs per write, and the comparison found 1.8, within the noise.
  The cause was not isolated; the cipher may mostly overlap with cache misses. A [later measurement](#the-cipher-stays) of the I/O
  threads alone found the predicted gain.
- **The allocator did not change the baseline.** At 200,000 writes/s, glibc cost 104.1 µs, jemalloc 104.0 and mimalloc 108.9 (one run
  each), although `malloc` and `free` were a tenth of the splitter's profile. The guess was that saturated threads hid the gain, but the later
  comparison is within the noise too.
- **The first runs with `--rate` measured memory allocation.** The journal was still filling, the recovery site cost 59 µs per write instead
  of 36, and the buffers overflowed. The benchmark now fills the journal first.
- **Huge pages** (`MALLOC_CONF=thp:always`) gave 235,000 instead of 220,000 writes/s under overload, in one run. They are not enabled: a
  fault can then compact memory on a production host's write path. That latency was not measured.
- **Compressed buffer accounting** at first let 64 MiB of patterned writes fit in a 4 MiB buffer, so the limit could not be reached. A batch
  is now charged at least half of its size.
- **Reading the busiest NBD socket in a job** was considered and not built. Workers waited 0.8 ms per wakeup on the saturated machine,
  and processing one read takes 0.3 ms. It needs a dedicated reader thread with several buffers, which was built later.

## The full set of scenarios, once

Commit `9914090`, on the development machine after the other work had ended; `docs/performance.md` has the figures. None of the misses
was profiled. What is known:

- The sweep sustained 300,000 writes/s at 62 µs per write, where the benchmark machine's last search had ended at 268,000 and 79 µs.
  Machine and commit both differ.
- 40 groups at the peak: etcd used 48 µs per write against 2 for one group, and the recovery appliances 101 against 52. Each group
  had 100 MB of journal, so trimming ran constantly and published its trim point through etcd; the append throttle is the suspect.
- The compressible burst: lag reached 20 s. No gap was listed, but the journal is short enough to have trimmed one.
- FUA on one shared disk: each `fdatasync` of a volume also flushes that volume's other dirty pages, behind both copies' journals.
- Synchronous mode at queue depth 1 is 4.6 ms above the round trip; its parts were not separated.

## Second round: the busiest event loop

The otherwise idle machine of these runs is an EPYC without AVX-512, about a third slower per write than the development
machine. Each variant ran `bench/run --rate 300000 --duration 3 --journal-gb 1.2 --cluster volume-size=33554432` without the
restore check, and with a shorter fill of the journal; per-thread times are from `/proc/PID/task/TID/schedstat`. The rate is
above the limit, so the achieved rate shows the limit.

### The profile

At 283,000 writes/s, with every change below but the priority:

| Threads | CPU µs per write | Largest parts |
|---|---|---|
| Splitter event loops | 17.1 | `pwrite` 25%, `recv` 17%, thread switches 12% |
| Splitter readers, workers, TLS | 1.3, 5.9, 4.9 | LZ4 is half of the workers |
| Relay TLS, source event loops | 9.1, 2.6 | AES-GCM 30% and `memmove` 15% of TLS |
| Recovery TLS, workers, event loops | 12.8, 16.4, 1.9 | Workers: copies into files 13%, CRC32C 10% |
| Load generator, link shaper (not counted) | 10.0, 4.1 | |

That is 24 of the 32 cores. The two busiest splitters' loops are always runnable, and wait for a CPU a fifth of the time. With a
reader, the busiest one spends 42% in `pwrite` (half of that copies from another core's cache), 6% in CRC32C and 9% in `recv` for
its other connections. The total is at the roofline's 76 µs per write, so little remains but to shorten that one thread.

### Each change by itself

Three alternating rounds. Rows that say "no reader" compare with the third row.

| Variant | Thousand writes/s | CPU µs per write | Event loops, µs per write |
|---|---|---|---|
| `cb7b1e7` | 278, 249, 283 | 74.1, 75.4, 69.7 | 17.4, 19.2, 17.1 |
| Batches of 1 MiB, not 2 MiB | 254, 249, 265 | 77.6, 76.8, 74.1 | 18.7, 18.3, 18.2 |
| No reader thread (`ec6d26d`) | 252, 244, 252 | 73.2, 72.2, 73.0 | 19.9, 19.9, 20.2 |
| A reader from 15,000 writes/s, not 50,000 | 239, 271, 264 | 77.6, 73.3, 74.2 | 16.8, 16.4, 16.8 |
| No reader, six coroutine frames (`31d032f`), checksum computed twice (`4317909`) | 215, 259, 245 | 76.4, 69.7, 75.6 | 22.6, 19.2, 21.1 |
| No reader, sockets through io_uring | 214, 234, 246 | 80.3, 76.4, 76.1 | 22.3, 22.8, 21.8 |

- **The reader thread** gains a tenth of the median rate and costs about 1 µs per write. More readers gain nothing: they wake
  more often than they save.
- **2 MiB batches** save 1.4 to 4.4 µs per write. While the sender is backlogged they stay at 1 MiB.
- **Fewer frames and the reused checksum** were undone together and are within the noise of the rate. The checksum alone shows in
  the splitter's workers: 6.7, 6.9 and 6.7 µs against 9.3, 7.4 and 8.5.
- **Preemption looked like a slow disk** (`cf46870`). A preempted inline write took over 1 ms, so the volume moved to jobs, which
  cost more CPU and scanned all writes in progress (3% of the loops in a profile). It was not timed by itself.

**Priority** (`15b5873`), set from outside on one running deployment per round, in four rounds:

| Nice value of the splitters' loops | Thousand writes/s | Host p99, ms | Busiest loop waits for a CPU |
|---|---|---|---|
| 0 | 282, 291, 283, 290 | 451, 236, 354, 250 | 20 to 23% |
| **-10** | 299, 297, 292, 299 | 35, 28, 228, 17 | 12 to 16% |
| -19 | 299, 299, 295, 299 | 50, 29, 86, 29 | 11 to 17% |

Lowering the other threads instead (nice 10, or `SCHED_IDLE`) also cut the wait, to 11 to 18% and 3 to 5%, in two runs on a disturbed
machine. It was rejected: replication fell behind, and on a busy production host it would starve.

### io_uring

Commit `80b41b2` submits every `recv` and `sendmsg`, and the splitter's volume writes, through one ring per thread, with one
`io_uring_enter` per loop iteration. The table's row has the sockets only: 3.4 µs more per write and a lower rate in each round.
The copies still run on the submitting thread, a loop iteration has few operations to combine, and each completion adds an eventfd
read. The sequencer's loop rose from under 60% of a core to 80% in two rounds.

With the volume writes too, no run at 300,000 writes/s ended within its limit of 28 s. At 60,000 writes/s on the loaded
development machine it cost 99, 113 and 111 µs per write against 88, 83 and 89, and the second run reached only 37,700 writes/s.
tmpfs cannot write without blocking, so the ring hands each write to a kernel thread (8.5 to 12.5 µs per write).
Every write also takes the path of a job: it is tracked as in progress, and writes to a hot block wait for each other.
Registered buffers, multishot receives and `SQPOLL` were not tried.

### The cipher stays

The first comparison looked at total CPU, where the gain was lost in the noise. On the development machine, which has AVX-512
VAES, the TLS threads of all roles took 15.2, 14.6 and 15.5 µs per write with intel-ipsec-mb, and 22.5, 23.8 and 22.4 with OpenSSL
(100,000 writes/s, three alternating rounds, load average about 80). That is a tenth of the total. On the machine without AVX-512
the two are equal: 80.6 and 77.0 µs in total against 78.5 and 78.0.

### Other request sizes

`bench/run sizes` is closed-loop, and 8 KiB and mixed writes both ended at about 3 GB/s. A profile of the mixed load has the same
shape as the headline's: 31% recovery workers, 17% splitter loops, 10% compression, and no function above 7%. So the ratio to
nbdkit compares a machine that also runs both sites with one that does not. The 2 GB/s link carries 3.8 GB/s of this data, which
bounds a sustained ratio at about 0.45 for mixed writes and 0.3 for 1 MiB writes. No change was made for these sizes in particular.

### What did not help

Two rounds each, against 264,000 and 275,000 writes/s; a variant that changed nothing relevant gave 272,000 and 283,000.

| Attempt | Thousand writes/s | Note |
|---|---|---|
| `SO_RCVLOWAT` up to 256 KiB while a large message arrives | 299, 284 | The I/O threads switched as often as before |
| `MALLOC_CONF=thp:always,metadata_thp:auto` | 275, 291 | |
| Larger jemalloc thread caches and a background thread | 280, 288 | |

- **A 300 µs scheduler slice** for the event loops (`sched_setattr`) changed neither rate nor latency on the loaded development
  machine: 47,400, 46,000 and 42,000 mixed writes/s against 46,000, 47,000 and 48,100.
- **A TLS record layer of our own** would remove two copies per side, 5.6 µs per write by the profile. It was not built, because
  it would replace audited code and does not shorten the busiest loop.
- **`pwrite` on a thread per volume** is the next step for that loop, and was not built. Link-time optimization was not measured.

### The result

`1e89754` against the baseline: 206,000, 277,000 and 315,000 writes/s against 211,000, 208,000 and 221,000, at 66 to 75 µs per
write against 98. [The record of 0.3.0](figures-0.3.0.md#headline) has the table. **The median misses 300,000.** The three runs
follow the time for which the hypervisor withheld the vCPUs, 317, 104 and 4 s. In the undisturbed one, 332,000 offered writes/s gave
320,000 with a growing lag. The same 66 µs, plus 14 for the load generator and the link shaper, would fill 32 cores at 400,000, and
the link is full at 467,000, so that run is at 79% of the machine's limit.

The ratios of `bench/run sizes` did not improve: 0.35 for mixed writes as before, and 0.31 for 1 MiB writes, from 0.40 on the
faster machine. That was a single run, in the round with 104 s withheld.

## Third round: the whole machine

### The profile

On the development machine at 340,000 writes/s, in µs of CPU per write, with the largest parts from a profile at 356,000:

| Threads | µs | Largest parts |
|---|---|---|
| Splitter event loops | 15.4 | `pwrite` 25%, `recv` 18%, `sendmsg` 9%; user space is flat |
| Recovery workers | 14.3 | Copies to and from tmpfs 23%, page cache lookups 14%, CRC32C 7% |
| TLS threads: splitter, relay, recovery | 3.1, 5.6, 7.9 | `memmove` 20%, AES-GCM 16%, the kernel's copies 5 to 13% |
| Splitter workers, readers | 5.3, 1.3 | LZ4 is 67% of the workers |
| Appliance event loops, etcd | 4.8, 1.2 | |
| Load generator, link shaper (not counted) | 9.2, 3.6 | |

The wrong guess was that one loop is the limit. The busiest loop runs 90% of the time, but the same code needs half the time per write on an
uncrowded machine, and [relieving it](write-path.md#a-queue-of-ordered-jobs) moves the limit to the recovery site within 10%. Meanwhile 7 to 9 vCPUs count as idle while
appliance threads wait for a CPU as long as they run. Lightly loaded loops use 50 to 60% of a core, mostly per wakeup.

On the machine without AVX-512, 66 µs plus about 14 for the tools fill 32 cores at 400,000 writes/s. The headline's 313,000 is 78% of that.

### Each change by itself

| Change | Result | Kept |
|---|---|---|
| Compression into 512 KiB chunks, not one buffer that is then copied (`73a424d`) | Splitter workers 3.8, 4.2, 4.3 µs against 4.0, 4.8, 3.9. The machine's speed drifted; relative to the splitter's TLS thread they take 1.58, 1.56, 1.54 against 1.74, 1.71, 1.70. | Yes |
| ThinLTO | Total 65.3, 66.0, 59.0 µs against 65.2, 69.1, 67.9, within that drift; splitter loops 22.0, 21.1, 20.9 against 22.3, 21.9, 21.6 | No: every test's link would compile again |
| `MALLOC_CONF=thp:always,metadata_thp:auto` | Total 70.6, 64.4, 61.1 µs against 65.2, 69.1, 67.9 | No |
| Volume writes in a queue of jobs (`db97f27`, `16570a8`) | [No higher sustained rate](write-path.md#a-queue-of-ordered-jobs) | No |
| A busy host paces its grant requests by up to 2 ms while the sequencer queues (`e682da9`) | At 280,000 writes/s: 73.8, 73.8, 74.3 µs against 76.0, 76.2, 75.1, but host p50 2.5, 2.6, 2.9 ms against 1.9, 2.2, 2.0. Offered 330,000: 308, 311, 310 thousand against 324, 304, 317. | No |

The first three rows are alternating runs of 3 hosts at 70,000 writes/s on an idle 8-vCPU guest. The last is from the 32-core machine without AVX-512.

### The result

`5b4d575` sustained 327,000, 308,000 and 313,000 writes/s against the baseline's 208,000, 205,000 and 205,000; see
[The record of 0.3.0](figures-0.3.0.md#headline). The hypervisor withheld 3 to 20 vCPU seconds, against up to 317 in the second round, whose one
undisturbed run gave 315,000. **So the higher median comes mostly from a quieter machine, not from this round's changes.** The margin over 300,000 is 3 to 9%.

### Other request sizes

The worst ratio is that of 1 MiB writes. On the development machine they reached 4,842 per second, or 5.1 GB/s, with 28 of 32 cores busy and
a growing lag. Replication cannot sustain more than 3.8 GB/s of this data through the 2 GB/s link, which is 0.36 of the 10,600 per second that nbdkit
reaches on the headline's machine; the measured 0.31 is 86% of that bound. The same bound is 467,000 per second for 8 KiB writes, or 0.67 of nbdkit, so
the CPUs limit those first, as in the headline.

| Threads, for 1 MiB writes | Share of the CPU | Largest parts |
|---|---|---|
| Recovery workers | 28% | Writes to tmpfs 41%, zstd of the re-encoder 13% |
| TLS threads | 26% | As in the headline |
| Splitter workers | 17% | `pwrite` 39%, LZ4 29%, CRC32C 12% |
| Splitter event loops | 11% | `recv` 57% |
| Load generator, link shaper | 13% | |

What nbdkit also does, `recv` and `pwrite`, is 13% of the total. The avoidable parts are the re-encoder, 4%, and the second checksum of a write that is
split into records, 1%. Neither would move the ratio past the link's bound, and neither was changed.

## An interrupted comparison before 0.6.0

The machine failed after two rounds of `81da344e`. [Performance](../docs/performance.md#every-mode) has three rounds of the final source, on another one.

| | Target | 0.6.0 | 0.5.0 | The baseline, `994778c` |
|---|---|---|---|---|
| Asynchronous, depth 1: thousand writes/s | | 53, 47 | 49, 49 | 21, 20 |
| Depth 32 | | 267, 265 | 255, 256 | 181, 179 |
| The measured round trip of a 2 ms link, ms | | 2.72, 2.54 | 2.54, 2.44 | 2.41, 2.47 |
| Synchronous, depth 1: p50, ms | That plus 1: **missed** | 3.79, 3.69 | 20, 20 | 4.01, 4.36 |
| Its p99 | That plus 3 | 5.54, 5.28 | 22, 23 | 20, 25 |
| Depth 32: thousand writes/s | 70: **missed** | 38, 38 | 12, 12 | 39, 39 |
| Failed over, depth 1: p50, ms | 0.6: **missed** | 0.72, 0.72 | 20, 20 | 1.06, 1.11 |
| Depth 32: thousand writes/s | 200: **missed** | 93, 86 | 13, 13 | 83, 82 |
| The same with `tidemark-load` | | 118, 113 | 13, 13 | 93, 88 |
| fio through another appliance than the primary | | 63, 65 | 13, 13 | 60, 65 |
| Depth 32: thousand reads/s | | 184, 177 | 178, 153 | 173, 167 |
| Test image, depth 32: thousand writes/s | 90% of failed over | 97, 94 | 13, 12 | 32, 30 |
| Thousand reads/s, after those writes | | 145, 123 | 189, 177 | 178, 170 |
| At 100,000 writes/s: CPU | | 125, 129 | 168, 154 | 150, 145 |
| Host p99, ms | | 1.1, 1.1 | 1.7, 4.9 | 4.4, 2.7 |
| Lag p99, ms | | 75, 79 | 150, 168 | 58, 54 |
