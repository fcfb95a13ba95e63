# Figures of 0.4.0 and 0.5.0

These figures are from version 0.4.0, or from the earlier builds that a section names; "Current" is that build. It had `defer_writes` on by
default, which matters for scattered writes to large volumes.

Unless a section says otherwise, all hosts, both sites and the load share one otherwise idle 32-core AMD EPYC guest. Settings are the defaults (TLS,
checksums, two copies), the link has a 40 ms round trip and 2 GB/s, and the journal is reduced to 4 GB so that it trims. Writes are 8 KiB
and compress to half. Versions ran in alternation, a cell lists each run, and a run ends with a verified restore. CPU is in seconds per million
writes, for hosts and both sites together. [Testing](../docs/internals/testing.md#benchmarks) defines the workloads.

## 0.5.0 against 0.4.0

`bench/run headline --data-directory /dev/shm --duration 8 --rate 100000 --journal-gb 1.2 --cluster volume-size=33554432`. Both sustain that rate.

| | CPU | Host p50, µs | Host p99, µs | Lag p99, ms |
|---|---|---|---|---|
| 0.5.0 at `89bf364` | 149, 147, 152 | 279, 268, 281 | 922, 840, 942 | 140, 143, 150 |
| 0.4.0 | 142, 143, 143 | 259, 258, 254 | 721, 803, 774 | 146, 148, 145 |

## Few writes in flight

`bench/run queue-depths --data-directory /dev/shm --duration 3`: one group of 8 hosts, each with one fio job. The peers are from
`bench/run peer-queue-depths`, with 2 s per depth on another guest of the same type. QEMU's mirror has no delay, journal or TLS, and nbdkit does not replicate.
The hypervisor withheld CPU time from each version's first run.

| Thousand writes/s | Depth 1 | Depth 4 | Depth 32 |
|---|---|---|---|
| **Current** | **31, 52, 55** | **101, 164, 166** | **276, 280, 284** |
| 0.3.0 | 27, 47, 41 | 46, 62, 57 | 145, 241, 250 |
| QEMU's mirror | 31, 30, 30 | 71, 75, 72 | 75, 78, 77 |
| nbdkit | 79, 78, 76 | 584, 559, 533 | 651, 708, 563 |

| Medians | Depth 1 | Depth 4 | Depth 32 |
|---|---|---|---|
| Rate against QEMU's; every target is **missed** | 1.7 times; target 2.5 | 2.3; target 2.5 | 3.6; target 5 |
| p50 / p99, µs | 140 / 383 | 183 / 399 | 823 / 2,572 |
| The same for 0.3.0 | 165 / 807 | 506 / 1,516 | 897 / 2,900 |
| The same for QEMU's mirror | 239 / 537 | 424 / 963 | 3,785 / 5,538 |
| CPU: current, 0.3.0, QEMU's mirror | 247, 254, 248 | 110, 120, 196 | 71, 75, 191 |
| Lag p99, ms | 88 | 97 | 121 |

[The profile](host-path-cpu.md) shows where the time goes.

On separate machines, a write takes one round trip to the sequencer and little more. Its median was 0.15 ms above the round trip at depth 1, and 0.29 ms at
depth 4, against about 2.7 ms in 0.3.0. The target is 0.3 ms; the worst of twelve [measurements](grants.md) was 0.59 ms.

## Headline

`bench/run headline --data-directory /dev/shm --duration 2 --journal-gb 1.2 --cluster volume-size=33554432` searches for the highest rate that 8 hosts
sustain with an unbounded queue. These searches started at 250,000 writes/s.

| | Sustained writes/s | CPU | Lag p99, ms | Host p99, ms |
|---|---|---|---|---|
| Current | 262,000, 261,000, 249,000 | 88, 88, 89 | 209, 185, 85 | 41, 29, 6 |
| 0.3.0 | 249,000, 249,000, 287,000 | 77, 79, 71 | 95, 294, 131 | 10, 69, 35 |

The rates are equal within the noise, but hosts and source appliances each use about 5 CPU seconds more than in 0.3.0. The targets of 300,000 writes/s and 40 CPU
seconds are **missed**.

## A database mix on the full site

`bench/run database --data-directory /dev/shm --journal-gb 1.2 --cluster volume-size=4194304`, shortened to one checkpoint period of 12 s: 40 hosts, 600 volumes and
8 appliances per site, with FUA log commits, partial page changes, reads and flushes. The mean offered rate is 150,000 writes/s, with 240,000 during a checkpoint.

| | Writes/s | Host p50, ms | Host p99, s | Lag p99, s | CPU |
|---|---|---|---|---|---|
| Current | 135,000, 140,000, 136,000 | 20, 8.9, 14 | 2.1, 1.3, 2.0 | 1.7, 1.9, 1.5 | 179, 191, 187 |
| 0.3.0 | 141,000, 141,000, 123,000 | 9.4, 9.7, 9.6 | 1.5, 1.4, 1.4 | 1.6, 1.5, 2.4 | 171, 166, 175 |
| nbdkit, one run | 152,000 | 0.2 | 0.0006 | | 52 |

A checkpoint saturates the one machine, so writes queue. The targets for host p99 (2 ms above nbdkit), lag (250 ms) and CPU (80) are **missed**.
[Separate machines](#the-full-site) carry this site's rate.

## Two minutes on a disk

`bench/run prefilled-volumes --rate 10000 --journal-gb 1 --cluster hosts=4 --cluster appliances=2 --cluster volume-size=268435456`: uniform writes, with hosts
and both copies on the ext4 disk of an 8-core guest. One run each.

| | Host p50, µs | Host p99, µs | Lag p99, ms | CPU |
|---|---|---|---|---|
| Current | 245 | 2,507 | 119 | 339 |
| 0.3.0 | 416 | 2,802 | 128 | 261 |

`sparse-volumes` has no result of that length: the guest's ext4 fails scattered writes to sparse 500 GiB files with `ENOSPC`, also without Tidemark.

## Synchronous mode, bulk transfers and failover

`bench/run sync --duration 4`, `bulk` and `recovery-times`, with `--data-directory /dev/shm`. They predate witnesses and the last changes to flow control.

| | Target | Current | 0.3.0 |
|---|---|---|---|
| Synchronous, depth 1: p50, ms | 42: **missed** | 42.2, 42.2, 41.9 | 42.2, 41.9, 42.2 |
| Synchronous, 100,000 offered: thousand writes/s | | 98, 98, 98 | 92, 98, 98 |
| Its p99, ms | | 74, 64, 57 | 484, 102, 101 |
| Initial copy of 4 GiB, MB/s | 1,600: **missed** | 1,250, 1,221, 1,216 | 1,282, 1,356, 1,328 |
| Resync | 1,600 | 1,636, 1,710, 1,465 | 1,070, 1,643, 1,611 |
| Rollback | 1,600: **missed** | 1,304, 1,334, 1,204 | 1,347, 1,374, 1,388 |
| Rebuild | | 1,620, 1,622, 1,562 | 1,827, 2,095, 1,647 |
| Failover of 600 volumes, s | 5 | 0.53, 0.65, 0.46 | 0.30, 0.46, 0.35 |
| To the oldest point, with the coordinator dead | 5 | 0.34, 0.69, 0.60 | 0.73, 0.47, 0.36 |
| Gap of a sequencer takeover, s, [since shortened](host-path-cpu.md) | 1 | 0.85, 0.72, 0.76 | 0.22, 0.16, 0.16 |

## Crash recovery

Both sites run on one 8-core guest with ext4, 40 ms apart. fio writes 8 KiB. Each cell has three alternating runs of `03fb3ab`, and every restore was exact.

`bench/run device-crashes` and `file-crashes`, with `--duration 10`: 2 GiB are prefilled, and the splitter ends under 5,000 uniform writes/s. A power loss is
emulated by a kill and the deletion of the write log.

| From the start to a new point | 0.3.0 | Current |
|---|---|---|
| 32 GiB device, clean restart: seconds | 1.3, 1.4, 1.3 | 0.36, 0.32, 0.30 |
| Kill: seconds | 34, 45, 33 | 0.54, 0.57, 0.58 |
| Power loss: seconds; GiB read | 22, 27, 25; 32 | 3.5, 2.2, 4.8; 0.25 |
| Sparse 1 TiB file, kill: seconds | 7.5, 8.6, 9.2 | 0.53, 0.81, 0.74 |
| Power loss: seconds; GiB read | 7.2, 8.5, 7.9; 3.1 | 2.6, 3.0, 2.3; 0.25 |

## Host disks

`bench/run volume-sizes` and `flushes` with `--duration 9`, and `scattered-writes`, in the same setup.

| | nbdkit | 0.3.0 | Current |
|---|---|---|---|
| 250 writes/s, latency on 500 GiB over 256 MiB: p50 | 0.96, 0.93, 1.04 | 1.98, 2.21, 2.29 | 0.98, 1.00, 0.97 |
| p99 | 0.91, 0.96, 0.97 | 2.00, 1.71, 1.52 | 0.81, 1.01, 0.90 |
| p50 on a busy disk | 0.85, 1.08, 1.10 | 3.53, 3.07, 2.93 | 1.06, 1.05, 1.04 |
| p99 on a busy disk | 1.09, 0.87, 0.95 | 2.57, 2.21, 2.15 | 1.07, 1.02, 0.94 |
| Write plus flush, share of nbdkit's rate: 8 hosts | | 0.54, 0.52, 0.50 | 0.82, 0.79, 0.87 |
| 1 host | | 0.37, 0.40, 0.41 | 0.53, 0.68, 0.64 |
| Depth 32 over 500 GiB, writes/s including a final flush | 4,255, 4,576, 3,891 | 3,684, 3,304, 3,529 | 5,283, 4,416, 4,547 |
| Its p99, ms | 1.8, 0.8, 1.9 | 3.1, 3.6, 4.2 | 46, 51, 52 |

Write plus flush misses its target of 0.9 here. It depends on the guest's wakeup latency: three other guests gave 0.71 to 0.95 with 8 hosts, and 0.98 to 1.22
with one. The last load saturates the disk. Writes then wait for the disk, where nbdkit only fills the page cache.

## Many groups and devices

The guest has two CPUs in software emulation.

| `bench/run` | Measure | Target | Result |
|---|---|---|---|
| `many-groups` on 7 cores: 1,000 groups; five requests in one run | `group list` | 1 s | 0.61 to 0.84 s |
| | `/metrics` | 1 s | 0.37 to 0.66 s |
| `idle-groups`: 1,000 groups on 40 hosts and 8 appliances per site; two runs, at a load average of about 100 and 220 | Idle cores | 1.5: **missed** | 2.0, 2.7 |
| | Idle link traffic, in the second run | 0.5 MB/s | 0.36 MB/s |
| | `failover --all` | 15 s: **missed** once | 9.5, 68 s |
| `cold-start`: the same site after every process was killed; one run at a load average of 160 | Until every group is healthy | | 24 s, with one sequencer start per group |
| `many-devices`: 600 volumes in the guest; one run | Failover and `attach` | 120 s | 62 s |
| | Reconnecting 200 devices | 2 s: **missed** | 7.3 s |
| `splitter-restart`: production devices in the guest, at a load average of 78 to 123 | Slowest write after the return: 4 devices, six runs | 3 s | 1.4 to 2.6 s |
| | 200 devices, two runs | 3 s: **missed** | 9.9, 13.6 s |
| `many-proxies`: no emulation or kernel driver | Slowest write to 600 devices when an appliance dies | 2 s | 0.67, 0.71, 0.80 s |
| `attached-database`: PostgreSQL in the guest, on a busy machine | Transactions/s attached and raw, 1 client | | 40 to 44, and 59 to 67 |
| | 4 clients | | 90 to 101, and 138 to 195 |

No listing stopped a coordinator or removed a copy. The idle groups take 0.7 to 1.0 of a core on each recovery appliance, so listings
have little margin: on a busy machine they took up to 2.3 s.

On separate machines, a [failed-over write](failed-over-writes.md) took 3.0, 3.3 and 3.5 LAN round trips, against 4.6, 5.0 and 4.5 in 0.3.0. The
group reached 36,000, 43,000 and 43,000 writes/s. The targets of two round trips and the replicating rate are **missed**.

## Separate machines

The machines are AMD EPYC guests with ext4 on virtual disks that have 24 GB free, with 40 ms between the sites. Recovery appliances have
8 cores and all others 6, except in the full site. Traffic crosses user-space tunnels, which add about 2 ms, and a guest can lose a quarter of its CPU time to
others, so speeds vary by the minute. Settings are the defaults, except for a journal that is small enough to trim throughout.

The load is stock fio through NBD: random 8 KiB writes that compress to half, at a fixed rate. Lag is sampled from `group list` about twice a
second. Host latency is fio's, as a range over the host machines. The **cap** is what plain TCP carries over all hops into two disks, at
4,290 bytes per write, measured just before the run. A restore is **exact** if `nbdcopy` of the latest image has production's SHA-256.

```sh
machines() { python3 -m tools.machines /srv/plan "$@"; }
machines plan --data-directory /srv/data --volumes-per-host 2 --volume-bytes 214748364800 \
    --host-machines h0 h1 h2 h3 --source-machines s0 s1 s2 --recovery-machines r0 r1 r2 r3
machines measure-capacity 8                             # Everywhere; add up the source machines.
machines fill-volumes 1073741824                        # On the hosts.
machines start /srv/logs                                # Everywhere.
machines create-groups 1 -- --journal-size 4GB
machines run-fio 84000 600 --range-bytes 1073741824     # On the hosts, beside one `machines observe 598`.
machines hash-volumes /srv/logs                         # Everywhere.
```

### Sustained rate of one group

4 hosts, 3 source and 4 recovery appliances. The group has 8 volumes of 200 GiB and a 4 GB journal. Writes are Zipf-distributed (0.99)
over a prefilled 1 GiB of each volume (512 MiB for the older versions), with up to 512 in flight per volume. Three slow guests were replaced beforehand.

**One group sustained 84,000 writes/s for 10 minutes, with a lag p99 of 1.3 s.** That is 69% of the cap. The target, 85% with a p99 of 1 s, is
**missed**. These are all complete runs, in order:

| Run | Version | Cap | Writes/s | Seconds | Lag p50 / p99, s | Host p50 / p99, ms | Restore |
|---|---|---|---|---|---|---|---|
| 1 | 0.3.0 | 137,000 | 48,000 | 25 | 0.62 / 0.80 | 3.1 to 11 / 10 to 25 | 2 hosts exact |
| | | | 60,000 | 25 | 0.63 / 0.78, with 3 grant timeouts | 4.8 to 19 / 14 to 88 | |
| | | | 72,000 | 25 | Falls behind | | |
| 2 | Baseline | 142,000 | Up to 48,000 | 25 | 0.19 / 0.42, with 2 grant timeouts | 4.4 to 14 / 16 to 100 | 2 hosts exact; `verify` passed |
| 3 | `7ade75c` | 124,000 | 100,000 | 600 | **Hosts overflowed**, first after 40 s; highest lag 107 | 2.8 to 5.0 / 13 to 21 | Exact |
| 4 | Baseline | 115,000 | 59,000 | 22 | 0.32 / 0.51 | 4.6 to 74 / 14 to 101 | 2 hosts exact; `verify` passed |
| | | | 72,000 | 22 | Hosts overflowed | | |
| 5 | `7ade75c`, modified | 123,000 | **84,000** | 600 | 0.31 / **1.29** | 3.0 to 5.1 / 11 to 34 | Exact |
| 6 | The same | 142,000 | 96,000 | 180 | 0.35 / 2.20 | 4.2 to 7.0 / 15 to 50 | Exact |

Hashing the older versions' other two hosts was stopped after 20 to 32 s. In runs 5 and 6, a preloaded library disabled the
[locked receive buffer](transport.md#wrong-guesses-and-failures), which the release does not have either. Those 13 minutes had no gap, no change
of membership and no grant timeout; the target is 30 minutes. In run 3, copies left their in-sync sets as too slow.

The slowest recovery guest's network limits the group, because a point needs every stream. In run 5, each recovery machine used 3 cores, and its disk
wrote 250 MB/s and read 150 MB/s. Uniform writes and synchronous mode were last measured on an [earlier build](credits.md#figures-of-that-build).

### The full site

40 hosts on 10 machines, 8 source appliances with 4 cores and 8 recovery appliances with 6. One group has 600 volumes of 500 GiB and an 8 GB journal. fio
writes 150,000 times a second for 10 minutes, Zipf-distributed over 64 MiB of each volume, because the disks are small. After 60 s, the sequencer's
appliance and a recovery appliance are killed, and stay down until the load ends. The build is `db11ee4`, which has the locked receive buffer and an earlier rule for slow links.

**In three runs of three, no host overflowed, no disk filled, and the restores of all 40 hosts were exact.**

| Run | Cap | Lag p50 / p99 / maximum, s | Host p50 / p99 / longest, ms | Copies rebuilt after, s | Copies or primaries then replaced as slow |
|---|---|---|---|---|---|
| 1 | 247,000 | 0.34 / 1.65 / 2.8 | 4.4 to 6.0 / 17 to 19 / 375 | 79 | 1; degraded for 22 s |
| 2 | 233,000 | 0.36 / 0.59 / 0.8 | 3.9 to 6.9 / 14 to 44 / 315 | 77 | None |
| 3 | 236,000 | 0.39 / 2.44 / 3.0 | 4.1 to 5.3 / 14 to 18 / 285 | 93 | 21; **degraded for 6 minutes** |

Run 3 went on with a burst of 375,000 writes/s for 20 s, before its restore. Hosts overflowed, and points resumed 41 s after the burst, with the load
continuing; the target is 60 s. The group was still degraded a minute after the burst. A trial on an earlier build took 20 s.

### Scaling

These figures are from 0.3.0, with the machines of the full site, `tidemark-load`, and files on tmpfs. Each row is one run of 15 to 65 s.
The journal is 8 GB, or 2 GB for the 512-byte writes and 200 MB for each of 100 groups.

| Run | Result | Target |
|---|---|---|
| 1, 2, 4 and 8 appliances per site, overloaded with incompressible 8 KiB writes; one copy on one appliance, else two | 13,800, 26,900, 76,000 and 163,200 writes/s committed. The small sites are limited by one machine pair's bandwidth at 40 ms. | 80% of linear: met |
| 400 hosts, 6,000 volumes, 100 groups, 20,000 writes/s | Lag p99 0.34 s; `group list` takes at most 0.49 s; host p99 10 to 17 ms | 1 s each: met |
| One group of 40 hosts, 512-byte writes | 1,500,000 writes/s committed, all that was offered; lag p99 0.31 s; host p99 9 to 26 ms | 1.5 million: met |

## Faults on separate machines

The layout is 4 hosts and 3 source appliances with 6 cores each, and 4 recovery appliances with 8, 40 ms apart. One group has
8 prefilled volumes of 2 GiB and a 4 GB journal. `fio` offers zipf writes of 8 KiB, half compressible.

The load is 60% of what plain TCP carried under the same fault. With three recovery appliances, TCP carried 553 MB/s at first (77,000 writes/s offered)
and 365 MB/s two hours later (51,000). The runs in between were therefore at **up to 76%**. Guests lost up to half of their CPU time to others.

Healthy means every copy in sync and a lag under 1 s. The runs are on [successive builds](copy-scheduling.md). The last value of each cell is
from `246314c`, shortly before the release, at about 51,000 writes/s.

| Fault of one recovery appliance | Highest lag, s | Seconds on one copy | Healthy after the fault's end, s | Target |
|---|---|---|---|---|
| Cut off for 40 s | 1.4, 2.2, 1.8, 1.5 | 82, 85, 91, 71 | 43, 46, 52, 32 | About 43 s: **met once, one run at the limit, two missed** |
| Lost permanently | 2.4, 1.8, 2.9, 2.1 | **Over 90 in each run** | Not reached | Lag under 3 s: met. Rebuild at 80% of the spare capacity: **missed** |
| Disk at 50 MiB/s | 2.4, 1.2 | As long as the fault, over 90 | Not measured | Lag under 3 s: met, in only two runs |

No host overflowed in these runs. Host p99.9 was 14 to 97 ms with a lost appliance, and 13 to 19 ms in the last run with a slow disk.
**A host overflowed in two other cut-off runs.** One was misconfigured. In the other, the returning guest
[lost half of its CPU time](slow-copies.md#what-is-not-detected) after it had taken its primary roles back.
That run's `latest` image differed from production. The load had just ended during the overflow, so it was probably an older point; this was not verified.

**No rebuild under load finished before its run ended.** Three of four copies were in sync after 50 to 95 s of rebuilding. The last run rebuilt at
180 to 200 MB/s, about half of the spare 400 MB/s, on nearly full disks that were 60 to 90% busy. Without load, four copies took 20 s.
A restore was compared with all four hosts after one run with a cut-off and a loss, and was exact. On `246314c`, that comparison did not complete.

| WAN loss | Writes/s | Lag p99, s | Host p99.9, ms | Seconds on one copy | Restore |
|---|---|---|---|---|---|
| 1%, three steps of 60 s, an earlier build | 24,700 | **1.93**, 0.57, 0.66 | 11 to 52 | 0 | Exact |
| 0.1%, three steps of 40 s, `246314c` | 26,600 | 0.60, 0.53, 0.58 | 13 to 55 | 0 | Not completed |

The nodes' routes had an MTU of 1,500; the network's was larger. The 1.93 s is from the first 4 s of the load.

**A recovery machine that is short of CPU time can overflow a host.** Three runs of 50 s on `246314c` had four equal streams, unfilled volumes,
52,000 writes/s and no injected fault. Each appliance started with two copies and one primary role, and the balancer moved nothing.
Lag p99 was **2.1, 26 and 32 s**, and host p99.9 was 19 to 60 ms. In the last two, one recovery guest lost about 40% of its CPU time, and a host overflowed after 18 s.
That guest was not removed; in the second run, another one was. Plain TCP was not measured again. Two of four hosts were compared with a restore, and were exact.

**Not measured on this release:** 30 minutes without a fault at this load, and a slow sequencer ([earlier runs](slow-sequencer.md)).

The healing check has 3 recovery appliances, 5 groups with journals of 512 MiB, and 39,000 operations/s. One appliance's disk is replaced, followed by a partition of 36 s
and a killed appliance. On `0427128`, the five groups healed under load in 7, 26, 53, 54 and 56 s, against a limit of 180 s, and every checked image
was correct. That is one run, without the 27 minutes of random faults that preceded the original failure.
[The preceding run failed](slow-copies.md#the-healing-check).

## Journal

### Rate and disk traffic

These runs use the commands of [Separate machines](#separate-machines) with 2 hosts, 2 source appliances of 4 cores, 2 recovery
appliances, 4 volumes of 200 GiB on tmpfs and a 2 GB journal. fio offers 30,000 to 50,000 writes/s in steps of 5,000 and 25 s.
The three loads ran in alternation. Restores were not checked.

| Zipf writes | Over 8 GiB, without thinning | Over 8 GiB, with a full history | Over the whole volumes |
|---|---|---|---|
| Highest step with a lag p99 under 1 s, thousand writes/s | 45, 45, 45 | 30, 40, 45 | 35, 40, none |
| Highest committed rate of a step | 47, 44, 44 | 42, 42, 47 | 34, 42, 42 |
| Medians against the previous column; target 0.9 | | 0.89 (**missed**) and 0.95 | 0.88 (**missed**) and 0.98 |
| Disk requests per write, both copies; target 0.5 | 0.14 | 0.15 to 0.20 | 0.12 |
| Bytes written per host byte, both copies; target 2.5 | 1.4 | 1.5 to 1.7 | 1.2 |
| The same with reads | 2.0 | 2.5 to 3.1 (**missed**) | 1.2 |

The recovery disks were at most 75% busy, and 36% in the last column, so they were not the limit. The guests' speed varies: two runs
with thinning also had lags of 2 and 11 s at 30,000. No disk filled, even in overload; the least free space was 2.7 of 25 GB. Only the
middle column reached a flat use of space.

### One copy

Build the benchmark with `scripts/build tidemark-journal-bench`. It runs without a cluster, and verifies what it reads.

```
build/tidemark-journal-bench steady --scratch /var/tmp --size 40GB --journal-size 1GB --disk-size 23GB --rate 18000 --volume-size 4GiB --prefill
```

The writes are 8 KiB, half compressible and Zipf-distributed. The figures are from the last quarter of each run, on ext4 on an idle
guest with 2 cores and 8 GiB of memory. The 20 GiB runs had `--size 48GB --disk-size 20GB`. Bytes are per host byte.

| Volume | µs per write | Requests per write | Written | Read | Cold random read p99, ms |
|---|---|---|---|---|---|
| Prefilled 4 GiB | 22, 26, 28 | 0.11 | 0.75 | 0.41 | 0.9 |
| The same with `--thinned-size 5GB` | 27, 38, 27 | 0.11 | 0.76 | 0.44 | 1.1 to 2.0 |
| Sparse 400 GiB | 20, 20 | 0.08 | 0.71 | 0.32 | 1.0 to 1.7 |
| Prefilled 20 GiB, larger than memory | 36 | 0.11 | 1.10, still rising | 0.79 | 1.8 |
| The same with uniform writes | 36 | 0.09 | 1.18 | 0.94 | 0.9 |

### Long and unusual histories

Single runs, unless a cell has several. Commands without `bench/run` are those of `tidemark-journal-bench`.

| Measure | Command | Target | Result |
|---|---|---|---|
| A day of PostgreSQL writes, 100 times the log | `thinning --capture DIRECTORY` | The whole day in 1.3x the minimum | 219 points over 24 h in 0.97x |
| Log bytes per written byte of that capture (0.3.0) | `replay --capture DIRECTORY` | 0.45 | 0.39 |
| The last point before an overwrite of 10 times `journal_size` | `bench/run overwrite --journal-gb 0.25` | 1 s earlier | 0.38, 0.07, 0.35 s, and exact. |
| CPU of the same writes with 6,000 gaps, medians of five | `bench/run gaps` | 1.1x | 1.01x; 1.06x on the recovery appliance |
| CPU of a 64-byte append after 0, 20,000 and 750,000 segments (50 TB in 40 streams, and in one) | `metadata --segments N` on tmpfs | Independent of size | 6.3, 6.5, 7.7 µs; with a new segment for every fourth, 72, 72, 98 µs |
| The first read of an image of those journals | The same; each segment has one record | 1 s | 0.1, 0.8, 26 ms. A restart opens them in 0.003, 0.07, 3.5 s |
| Cold sequential read of images in a 19 GB log, with 8, 57 and 62% of their blocks in it | `scale --size 56GB --compressible 0.7` | 0.5 of the replica's 3,082 MB/s | 0.31, 0.13, 0.11: **missed** |
| Rollback across a discard of a 1 TiB volume that held 8 MiB | A local cluster | Seconds | 1.0 s |
| `qemu-img convert` of 1 GiB with 20,000 scattered blocks | A local cluster on a loaded machine | Twice nbdkit's 5.7, 6.9, 6.4 s | Volume 5.5, 2.8, 5.0 s; test image 3.4, 3.2, 4.0 s |

A randomly written block takes one disk request to read, in the log or in a layer. That disk does 53,500 per second, which limits the
newest image to 0.23 of a sequentially written replica.

`bench/journal/capture-postgres DIRECTORY` records the writes; it needs root, PostgreSQL 15, `nbdfuse` and
`nbdkit-plugin-python`. The minimum has each needed 4 KiB block version compressed with LZ4, and the journal compresses better.
