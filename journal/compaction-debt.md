# Compaction that cannot fall behind

## Problem

Recovery disks filled without a fault. In the full site at 150,000 writes/s, the disks were 97 to 99% busy, copies left the
in-sync sets and `image open` was refused; a minute after the load, half of each disk was free. Both fault runs on 8 GiB disks
filled one, and one revoked test images. At the headline rate, a disk read 242 MB/s and wrote 254 for 155 MB/s of appends.

## Causes

The first four came from reading the code and those figures, and the rest from the new scenarios and from runs on machines.

| Cause | Change |
|---|---|
| Nothing slowed appends before the disk was full. Then a backup left its set, and its catch-up needed more space. | Trimming gets credit from the progress of the merge. Without credit it waits, and the existing log limit delays appends. |
| A trim copied every segment that was under half live. With a kept point per second and Zipf writes, segments are about half live, and most of that is superseded within seconds. | A trim copies only segments that are under 1/32 live. |
| Files were evacuated at a fixed live share, which rose to 7/8 below 12% free. Kept points moved every disk into that range. | A budget for garbage that follows the free space. |
| A merge freed at most 1/16 of the free space, whatever had arrived since the last. | It frees all excess, or else permits only 3/4 of what it frees as growth. |
| A rebuild does not compact. Outdated layers, or rounds that never caught up, filled the disk: 60 MB/s without end in one run. | It starts afresh below the reserve. |
| A kept point was added per trim and dropped per 500 ms, so a few stayed however short the disk was. | None is added while the disk lacks a quarter of their storage. |
| After an etcd outage, images were revoked in the same pass that began to trim. | Revocation waits 5 s, and counts reclaimable garbage as free. |
| A trim of deltas waited for twice their uncompressed size. | It tries with what there is, and appends leave twice the original segment. |

A separate throttle on appends was rejected: backups would need a message for it, and the log limit already has one.

`compaction_pacing` fails 5 of 20 seeds on the previous code and passes 100 of 100. `compaction_debt` fails 1 of 40 and passes 40
of 40. A variant with the former's room and with thinning failed 14 of 20 before and **still fails 2 of 40**: its load fills the
free space in about a second, and kept points are dropped a quarter per 500 ms. Dropping all at once was rejected, because
another program's brief use of the disk would then delete a day of history.

## Each change by itself

`tidemark-journal-bench steady --size 12GB --volume-size 512MiB --journal-size 125MB --prefill --rate 2250` on tmpfs, which counts
system calls, so single runs suffice. Bytes written and read per host byte; the log alone writes 0.53.

| Step | Zipf | With 450 MB of kept points | The same on 1,500 MB | Zipf on 600 MB | Uniform |
|---|---|---|---|---|---|
| Before | 0.92, 0.92 | 0.93, 0.95 | 0.96, 0.94 | 1.20, 1.19 | 0.99, 0.97 |
| A garbage budget, emptiest file first | 0.73, 0.70 | 0.73, 0.64 | 0.94, 0.92 | 1.20, 1.18 | 0.68, 0.60 |
| Skipping gaps of 32 KiB instead of 128 | 0.73, 0.48 | 0.73, 0.45 | 0.92, 0.79 | 1.24, 1.19 | 0.68, 0.31 |
| **Priority (1 - u) / u × √age** | 0.68, 0.32 | 0.71, 0.37 | 0.83, 0.64 | 0.95, 0.79 | 0.68, 0.31 |
| Instead (1 - u) / u × age | 0.69, 0.32 | 0.69, 0.33 | 0.85, 0.66 | 1.04, 0.84 | 0.68, 0.31 |
| Instead Sprite LFS's (1 - u) / (1 + u) × age | 0.73, 0.35 | 0.71, 0.35 | 0.86, 0.67 | 1.18, 0.97 | 0.70, 0.34 |

The budget was then lowered from 2/3 of the live data to half, to keep a journal under twice its data.

The same on ext4, on a 2-core guest with `--size 40GB --journal-size 1GB --disk-size 23GB --rate 18000`, in alternation:

| Load | Version | Maintenance, µs per write | Its CPU, µs | Requests | Written | Read | Peak, GB |
|---|---|---|---|---|---|---|---|
| Prefilled 4 GiB | Before | 19.7, 15.2, 22.6 | 5.7, 4.5, 6.4 | 0.08 | 0.98 | 0.95 | 5.6 |
| | After | 14.5, 16.5, 16.5 | 5.7, 6.9, 6.7 | 0.11 | 0.75 | 0.41 | 7.1 |
| With 5 GB of kept points | Before | 18.7, 18.0 | 7.1, 7.5 | 0.08 | 0.87 | 0.72 | 12.7 |
| | After | 16.8, 21.6, 16.6 | 7.9, 9.7, 7.8 | 0.11 | 0.76 | 0.44 | 15.9 |
| Sparse 400 GiB | Before | 16.5, 19.6 | 6.9, 7.6 | 0.09 | 0.85 | 0.58 | 11.3 |
| | After | 10.0, 9.6 | 4.5, 4.5 | 0.08 | 0.71 | 0.32 | 13.2 |

## On machines

Two hosts and two appliances per site, 28,000 Zipf writes/s over 8 GiB, a 2 GB journal, 270 s, one run each. Ranges are over both
disks and the last three or four 30 s windows, when kept points had filled their share.

| | Before | After |
|---|---|---|
| Written, MB/s; the appends are 120 | 217 to 281 | 161 to 185 |
| Read, MB/s | 192 to 330 | 109 to 165 |
| Requests per second | 1,600 to 1,900 | 3,100 to 3,800 |
| Mean writes in the device's queue | 2.8 to 5.2 | 0.5 to 0.7 |
| Least free space of 25 GB | 9.0 | 3.0 |
| Lag p99, s | 0.54 | 0.81 |

The queue shrank because merges write 1 MiB at a time instead of 32, and take turns. The lag did not improve; these guests were
limited by their network. The scrub made about 2,000 random reads per second, now that compaction left it time. With steps of 1 MiB
for busy streams it makes about 1,100 in a load with no other reads.

## The one-machine regression

Recovery CPU in µs per write on an idle 8-core guest with tmpfs: 35,000 writes/s, 512 MiB of volumes and a 500 MB journal, in eight
steps of 10 s. Each cell is the median of a run's last four steps.

| | 0.3.0 | Before | After |
|---|---|---|---|
| With thinning, where it exists | 22.8, 24.1, 23.7 | 31.6, 31.2, 31.1 | 25.2, 23.0, 24.0 |
| Without | | 30.5 | 21.8 |

That was one of two causes. While kept points and garbage still grow, a write costs 44 to 59 µs (before: 39 to 46), and a profile
has a third of it in the first use of tmpfs pages. The headline ran entirely in that phase, and now warms up until the history is full.

## Costs

- Space, while there is room: 9 GB against 6 in those runs, and 4 GB in 0.3.0.
- More and smaller reads, which on a disk cost about as much CPU as the saved copying did.
- Less data is rewritten in key order, so a cold sequential read is up to 30% slower.

## Not compaction: ENOSPC with 20 GB free

That error came from the hosts' sparse volume files on ext4. Random 8 KiB `pwrite` calls on two sparse files of 200 GiB, with an
`fdatasync` each second from other threads, reproduce it in 6 s without Tidemark. `statfs` then showed 227 GiB of free blocks, and
`/proc/fs/ext4/*/mb_groups` 2.6 MiB. The inferred cause is the preallocation around each scattered write, which takes every free
block when the files' sizes exceed the free space. The same writes with a sync after each 100,000, from one thread, did not fail.
