# The disk work per replicated byte

## Problem

At full size, a recovery disk that received 162 MB/s wrote 237 and read 145, in 4,300 requests per second. In a burst it wrote 373 and read 256.
Those disks were 70 to 85% full, because kept points take what is free.

## Where it goes

One appliance with 4 streams at half of the full-size job's sizes and rates: 60 volumes of 16 MiB, a journal of 1.2 GB, 7,500 incompressible Zipf writes/s, and
4.8 GB of ext4 on a loop device in memory. It reproduced the full-size ratios: 1.72 bytes written and 1.25 read at the device. System calls over 40 s, from `strace -y`, per host byte or GB:

| Work | Written | Read | Reads per GB | Syncs per GB |
|---|---|---|---|---|
| Appends, and new segments | 1.02 | | | 1,850 |
| Copying live records out of sparse files | 0.55 | 1.01 | 7,700 | 80 |
| Indexes of layers | 0.09 | 0.10, cached | 24,000 | 320 |
| Indexes of the log | 0.02 | 0.02, cached | 1,000 | 370 |
| 340 changes of the manifest | 0.004 | | | 1,360 |
| Mostly the scrub, whose rate is fixed; also footers and the samples of re-encoding | | 0.26, partly cached | 36,000 | |

The virtual disk itself, with files of 18 MiB and one request in flight, on a busy machine:

| Operation | Milliseconds per file |
|---|---|
| Direct writes of 1 MiB, each synced: a recycled file; a new one; a preallocated one | 5.7 to 6.3; 7.0 to 9.3; 8.3 to 9.6 |
| Buffered writes to a new file | 10 to 51 |
| Direct reads of 1 MiB; of 12 KiB in every 64 | 4.1; 21 to 24 |
| Deletion, with `discard` | 1.2 to 2.6 |

So preallocation gains nothing, deletion is cheap, and data rightly bypasses the page cache. The cost is in the copying, in its small serial reads, and in syncs.

## Each change by itself

`tidemark-journal-bench steady --prefill` counts the operations of one copy. The cases are:

| Case | Options |
|---|---|
| Small | `--volume-size 240MiB --journal-size 300MB --disk-size 1200MB --thinned-size 780MB --rate 1875 --compressible 0` |
| Large | `--volume-size 1GiB --journal-size 100MB --disk-size 2000MB --thinned-size 2GB --rate 1875 --compressible 0` |

| Change | Measurement | Before | After |
|---|---|---|---|
| Trim first, also unindexed segments; stage runs and ended pins | Syncs per GB beyond the appends' 1,900: small; large | 1,820; 6,150 | 1,570; 5,550 |
| One directory sync for both manifests | The same | 1,570; 5,550 | 1,390; 4,870 |
| Both | Syncs of a step that trims four new segments | 16 | 5 |
| Both, with real processes | Flushes of the device per GB | 4,070 | 3,470 |
| Concurrent reads of a file that is copied | Maintenance per write, small, with `--latency-us 500` | 78, 73 µs | 38, 34 µs |
| | The same on the busy disk, without that option | 32, 44, 48, 54 µs | 32, 42, 37, 33 µs |
| Three times the garbage during a backlog | Bytes copied in the first turnover of a half-full disk (`maintenance_cost_test.cpp`) | 4.5 MB | 3.3 MB |
| | Catch-up in `tidemark-trimming-bench --disk-size 240MB`, one seed: a link cut of 40 s; a burst of 20 s | 34; 8 s | 25; 5 s |
| | Its fullest disk in those | 221; 221 MB | 224; 220 MB |

The first changes alter neither the bytes nor the stored size. The last takes up to 6/7 instead of 2/3 of the room beside the live data, until the backlog ends.

Staged changes ride on the next commit, so a busy copy commits once per step, and an idle one at once. Staging a trim too was rejected: its floor reaches the summary of
the next segment, and its files can be deleted only after a commit anyway. Overwriting the manifests in place would save their creation, but leaves one intact file during each write.

A backlog means that a stream commits 1 s late *and* that appends are in progress for a third of the time. Lateness alone would end re-encoding for every group of an appliance
while one of them is behind a slow link. A skipped segment is never re-encoded later, so PostgreSQL's history then takes 0.68 instead of 0.39 bytes per byte.

## What did not lower the steady cost

Bytes written and read per host byte, with `--size 6GB`. The counts are deterministic.

| Variant | Small, Zipf | Small, uniform | Large, Zipf |
|---|---|---|---|
| **Unchanged** | 1.59, 1.04 | 1.48, 0.87 | 2.21, 1.88 |
| Garbage up to 4 instead of 2 times the spare space | 1.55, 0.96 | 1.43, 0.76 | 2.11, 1.74 |
| 8 times | 1.50, 0.86 | 1.41, 0.69 | 2.21, 1.83 |
| Each merge frees 40% of the excess | 1.59, 1.03 | 1.49, 0.86 | 2.24, 1.90 |
| Data files of a quarter of the size | 1.58, 1.03 | 1.47, 0.84 | 2.17, 1.83 |
| No recycled segments | 1.58, 1.02 | 1.46, 0.83 | 2.23, 1.88 |
| Reading through gaps of 8 instead of 32 KiB, in 14,000 to 21,000 more requests per GB | 1.59, 0.74 | 1.48, 0.61 | 2.21, 1.47 |
| Through gaps of 128 KiB, in 5,000 to 7,500 fewer | 1.59, 1.48 | 1.48, 1.34 | 2.21, 2.14 |

More garbage saves at most 11% of the bytes, because merges then rewrite the index more often, and it would use up the space that absorbs a burst. The gap only trades bytes for requests.

A minimum size for the segments that a trim seals was not built. In three simulated sites, with a link cut, a burst, and a cut-off host beside 16 small groups, under 1% of
the segments were sealed by a trim: 32 of 7,050, 32 of 7,444 and 64 of 8,892. A stream that stays behind the trim point still pays 7 syncs per trim for that.

The samples of re-encoding still read one record in 256 and its predecessor. Only a sample shows whether incompressible records are small changes of earlier ones.

## What stands in the way

The copying is that of any log-structured store at this fill. For uniform writes, cleaning the oldest file copies 0.32 bytes per byte if 53% of the layers is live, and 0.64 at 65%
(calculated); the small case copies 0.37 at about 52%. Only free space lowers it: before the full-size disks had filled, they wrote 1.1 and read 0.1 times what they received.

The largest journal that fits was the worst case, until [garbage could use the backlog's room](short-disks.md). The room by which the logs may grow then exceeds the free space, so no space is spare, a backlog defers nothing, and garbage is held at 1/12 of the
live data. At full size, such disks wrote 2.1 and read 1.6 times what they received, and 3.5 times each while behind, with 3 to 4 GB free. Two remedies were tried with `--journal-size 320MB
--volume-size 3MiB --disk-size 256MB --fault burst --fault-start 170 --fault-duration 20 --duration 260`, and neither caught up:

| Variant | Written, read before the burst, kB/s | Final lag, s | Cost |
|---|---|---|---|
| **Unchanged** | 3,058, 731 | 71 | |
| Kept points leave that room free too | 3,078, 841 | 73 | Kept points |
| Garbage may use half of that room | 2,844, 435 | 64 | A weaker reserve |

The log shows which live records the next turnover overwrites, so a merge could put those into files of their own. That was not built. It must read the log's index in each merge, and helps only while
the journal is about as large as the written part of the volumes.

Many small journals on such a disk stall too. `--appliances 2 --hosts 4 --small-groups 60 --small-share 0.4 --small-journal-size 1MiB --journal-size 12MB --rate 1600KB --disk-rate 5MB
--sync-ms 20 --fault burst --fault-start 60 --fault-duration 15 --duration 130` catches up in 7 s, but with `--disk-size 170MB` the lag grows by 1 s per second, with 20 MB free. The guess was that
each step of a merge waits behind a step of every other copy. A second queue for copies with a large backlog left a final lag of 60 instead of 61 s, and was dropped. The cause was not found.

With small changes to pages (`--compressible-percent 30 --unchanged-percent 80`), zstd took 9% of an appliance's CPU time, and index lookups 8 to 10%. Hash tables in the page cache of the index lowered
its share only from 4.4 to 3.9%, and were dropped. Re-encoding now yields, but is no cheaper.

The second full-size run confirmed the steady cost: 243 MB/s written and 154 read for 164 received.
