# The figures of version 0.3.0

Most of these have not been measured since. [Performance](../docs/performance.md) has the current ones.

Unless a section says otherwise, the machine is a 32-core AMD EPYC guest with files on tmpfs, settings are the defaults (TLS,
checksums, two copies), the link has a 40 ms round trip and 2 GB/s, and the journal is reduced to 4 GB so that it trims. The load
generator and the link shaper share the machine. Each run ends with a verified restore. [Testing](../docs/internals/testing.md#benchmarks) defines
the workloads and the terms. **A figure is from a single run unless several are given**, and most runs last seconds.

## Headline

`bench/run headline --duration 4`, three runs of each commit in alternation, with the same load generator. The machine is a second,
otherwise idle 32-core EPYC guest without AVX-512, which is slower than the first. QEMU's background mirror, as in
`bench/run peers`, followed each run of this version. It has no delay, journal or TLS.

| | Sustained writes/s | CPU seconds per million writes | Lag p99, ms | Host p99 at that rate, ms | vCPU seconds withheld by the hypervisor |
|---|---|---|---|---|---|
| This version | **312,000**, 313,000, 300,000 | 67, 67, 69 | 260, 213, 173 | 93, 144, 28 | 18, 61, 10 |
| The `baseline` tag | 195,000, 208,000, 184,000 | 101, 100, 105 | 133, 143, 98 | 58, 105, 15 | 118, 69, 195 |
| QEMU's mirror | 81,000, 67,000, 85,000 | 183, 192, 183 | | | |

The hypervisor disturbed the baseline's runs more; in quieter ones it sustains 205,000 to 221,000.

| Target | Result |
|---|---|
| 300,000 writes/s | Met in each run, by at most 4%. A busier hypervisor can cause a miss. |
| Three times QEMU's rate | Met: 3.9, 4.6 and 3.5 times |
| Half of QEMU's CPU per write | Met: 0.35 to 0.38. The roofline estimate is 76 CPU seconds per million. |

## Throughput against load

`bench/run sweep --duration 4 --rate 50000`: one group of 8 hosts, 8 KiB writes, zipf, 50% compressible.

| Offered writes/s | Sustained | Host p50 / p99 / p99.9, ms | Lag p99, ms | CPU seconds per million writes |
|---|---|---|---|---|
| 50,000 | yes | 0.4 / 0.9 / 2.6 | 104 | 146 |
| 100,000 | yes | 0.5 / 1.4 / 4.4 | 104 | 105 |
| 150,000 | yes | 0.6 / 2.7 / 5.5 | 176 | 99 |
| 200,000 | yes | 0.7 / 3.3 / 6.2 | 94 | 76 |
| 250,000 | yes | 1.0 / 5.7 / 11 | 95 | 68 |
| 300,000 | yes | 1.4 / 9.8 / 17 | 90 | 62 |
| 350,000 | yes | 2.2 / 35 / 40 | 115 | 57 |
| 400,000 | no: 360,000 | 3.7 / 617 / 638 | 145 | 55 |

A write costs 4,285 bytes on the link and about 4,400 in each copy's journal. The limit is the machine, whose CPUs both sites share with the hosts.

![Host latency and lag against load](latency_and_lag.png)

The table and the plot are from the first machine. There, `bench/run peers` measured QEMU's background mirror at
123,000 writes/s and 137 CPU seconds per million. At 40 ms it does not converge.

`bench/run sizes --duration 3` is closed-loop, so it shows what hosts achieve, not what replication sustains. It ran on the
headline's machine, where both sites compete with the hosts for the CPUs and nbdkit does not replicate. These figures are from version 0.2.0.
For 1 MiB writes, the link alone bounds a sustained share at 0.36.

| Requests | Per second | Share of unreplicated `nbdkit -t 1` | Lag p99 |
|---|---|---|---|
| 512-byte writes | 1,351,000 | 0.82 | 98 ms |
| 8 KiB writes | 230,000 | 0.33 | 1.5 s, growing |
| Mixed writes | 113,000 | 0.35 | 200 ms |
| 1 MiB writes | 3,290 | 0.31 | 1.8 s, growing |
| 8 KiB reads | 1,530,000 | 2.08 | |

## Latency

`bench/run latency --duration 2` and `bench/run sync --duration 10`, three runs each on the headline's machine. The splitter and
the sequencer [poll](../docs/internals/architecture.md#execution-model) for such a client.

| One write in flight | p50 / p99 | Target for p50 |
|---|---|---|
| Single-host group | 54, 49, 58 / 573, 541, 569 µs | 1.25 times nbdkit (83, 78, 88 µs): met |
| Multi-host group | 137, 118, 117 / 664, 655, 647 µs | Unreplicated QEMU (132, 122, 135 µs): met by the medians, missed in one run |
| Synchronous mode | 41.9 in each run / 43.0, 44.3, 43.5 ms | Round trip plus 2 ms: met narrowly; **missed** on the first machine, with 43.8 ms |

Synchronous mode completes 98,100, 99,200 and 98,700 of 100,000 offered writes/s, with p50 91, 50 and 52 ms and p99 1,451, 95 and 102 ms.
The hypervisor withheld 48, 17 and 33 vCPU seconds.

## The full site on one machine

40 hosts, 600 volumes and 8 appliances per site, at 150,000 incompressible writes/s. 63 processes share the 32 cores.

| Scenario of `bench/run` | Result | Target |
|---|---|---|
| `peak`, one group, 10 minutes | No gap; lag p50 92 ms, p99 128 ms, at most 235 ms. Host p50 / p99 / p99.9 of 2.3 / 13 / 25 ms, against nbdkit's 0.2 / 0.6 / 0.9 ms; longest write 507 ms. | Lag p99 250 ms: met. Host p99 within 0.5 ms and p99.9 within 2 ms: **missed** |
| `peak-40-groups`, 10 minutes | No gap; lag p99 112 ms, at most 194 ms. Host 0.6 / 13 / 23 ms, against 0.2 / 0.5 / 0.7 ms; longest write 73 ms. | Lag met; host latency **missed** |
| `burst` | No gap; lag p99 228 ms; longest write 75 ms | No gap: met |
| `incompressible-burst` | Points resume 6 s after the burst; longest write 241 ms | 35 s: met |
| `appliance-loss --duration 6`: relay, sequencer, recovery appliance | Longest write 81, 81, 44 ms; lag at most 0.24, 0.33, 0.61 s; no overflow | 100 ms and 3 s: met |
| `idle --duration 10` | 0.98 cores | 1 core: met narrowly |

The peak uses about 23 cores and the burst 28, with the load generator and the link shaper, so the burst has little margin. Host latency
is mostly waiting for a CPU and, in one group, for the sequencer, whose event loop is saturated. Log writes have the same p99 and p99.9 within 0.4 ms.

`bench/run recovery-times`, with 3.9 GB of journal:

| Step | Seconds | Target |
|---|---|---|
| Gap of a sequencer takeover | 0.20 | 1 |
| Restart of all recovery appliances, until a bookmark commits | 1.0 | 5 |
| Open an image of 600 volumes: oldest, newest point | 0.11, 0.07 | 1 |
| Failover: newest point; oldest point with the coordinator's appliance dead | 0.56; 0.53 | 5 |

`bench/run sequencer`: one sequencer answers 42,500 requests/s from 40 connections. A request numbers every write that its host
has waiting, so 1.5 million writes/s need 35 writes per request.

## On a disk

`bench/run disk --data-directory /var/tmp --journal-gb 2 --memory-gb 5 --duration 8` on an otherwise idle 8-vCPU guest. One virtio disk with ext4
holds 4 GiB of volumes and both copies, 16 GB in all, and processes and caches share 5 GB of memory.

Guests of this size differ widely, so the tables have two, with two searches each.

| | Sustained writes/s | Write p50 / p99, ms | Log write p50 / p99, ms | Lag p99, ms |
|---|---|---|---|---|
| Slower guest, without FUA | 33,750; 33,750 | 3.1 / 17; 2.2 / 12 | 3.2 / 17; 2.3 / 13 | 552; 262 |
| Slower guest, with FUA logs | 12,200; 17,800 | 1.7 / 85; 1.0 / 27 | 25 / 768; 8.6 / 721 | 161; 141 |
| Faster guest, without FUA | 69,600; 69,600 | 0.6 / 4.2; 0.7 / 4.2 | 0.7 / 4.4; 0.7 / 4.2 | 440; 507 |
| Faster guest, with FUA logs | 66,400; 46,400 | 0.8 / 133; 0.5 / 23 | 42 / 357; 6.7 / 893 | 472; 155 |

| The disk alone (fio), before each search | Slower guest | Faster guest |
|---|---|---|
| Sequential writes, MiB/s | 1,150; 1,360 | 4,560; 3,420 |
| Random 8 KiB writes per second | 61,000; 59,000 | 141,000; 151,000 |
| Durable 8 KiB writes per second, 1 / 32 threads | 5,500 / 23,000; 4,900 / 26,000 | 11,600 / 53,000; 11,300 / 54,000 |
| Roofline, writes/s | 18,000 | 44,000 |

The roofline is that of writes that no cache absorbs, each of which costs three random writes and two log appends. Rewrites let a rate exceed it.
With FUA logs the slower guest reaches 68 and 99% of it, and the faster one exceeds it. Near that limit, FUA writes queue behind the recovery site's trimming on the same device.

## Bulk transfers

`bench/run bulk`, incompressible data, in MB/s from the command's start to its end. The target is 80% of the slower of link and disk. A rebuild does not cross the link.
Each resync follows a pause.

| Layout | Machine | Initial copy | Resync | Rollback | Rebuild | Target |
|---|---|---|---|---|---|---|
| 8 hosts, 2 GiB, `--cluster bandwidth=250MB/s` | 8 idle vCPUs, three runs | 228 to 232 | 236 to 241 | 220 to 221 | 1,640 to 2,040 | 200: met |
| 8 hosts, 4 GiB, 2 GB/s | 32 idle cores, three runs | 1,217 to 1,232 | 1,389 to 1,512 | 1,359 to 1,369 | 2,347 to 2,865 | 1,600: **missed**, except by the rebuild |
| One volume of 4 GiB, 2 GB/s | 32 idle cores, two runs | 866; 848 | 751; 715 | 1,341; 1,348 | 1,083; 1,035 | 1,460; 1,100, by the rate of one file: **missed**, except by one rollback |

The last row adds `--cluster hosts=1 --cluster volumes-per-host=1 --cluster volume-size=4294967296`.

Every rollback, and the initial copy of 8 hosts, fills the 2 GB/s link while it transfers. They miss the target by a fixed 1.0 to 1.4 s of control steps and
ramp-up, beside 2.15 s on the link. The resyncs exceed the journal and wait for trimming. One stream's log is written by one thread, at about 1,050 MB/s here.
