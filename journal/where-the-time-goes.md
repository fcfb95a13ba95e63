# Where the time of the main job goes

## The questions for separate machines

One machine cannot carry 150,000 writes/s through 16 appliances with their own disks and a 40 ms link. So each of these needs the full size:

1. At 6cefa399, which resource or wait limits the rate, the catch-up, the lag and the points, and how far is each from what the hardware allows?
2. What breaks at this size in a burst that overflows the spill, with volumes larger than the page cache, and with the largest journal that the disks hold?
3. Does the [large site](large-site.md) carry half of plain TCP for 10 minutes with a lost appliance at each site, and what happens above that? Its rate grew linearly with the appliances, so 8 per site answer this.
4. Which of the limits of question 1 remain after the changes that it prompted, and is the failover still exact?
5. How much of the gain is due to the changes, and how much to faster guests? That needs 6cefa399 and the final code on the same machines.
6. With the [earlier relief](slow-appliances.md#the-cause-of-the-slow-catch-up) and the changes to trimming, does the main job catch up within twice the limit, and does the large site recover from an overload?
   One machine's models run at a tenth of these rates or less, and have no guest that loses CPU time by the minute.

## Method

`python3 -m tools.machines.job` runs the steps and prints the tables below. One group has 40 hosts and 600 volumes of 32 MiB. Eight guests with 6 cores have five hosts each, eight with 4 cores a source appliance,
and eight with 8 cores a recovery appliance. One more guest samples the recovery site. The sites are 40 ms and 2 GB/s apart, and a round trip inside a site takes 2 to 3 ms. Traffic crosses user-space tunnels.
Settings are the defaults, except for a `journal_size` of 24 GB, because each disk has 24 GB free. The load is 8 KiB writes that compress to half, in an open loop, and 1,000 dependent writes/s across all hosts.

**Every figure is from one run**, on shared guests. The hypervisor withheld up to 4.7 of a guest's 8 cores, and which guest suffered changed by the minute.

- The **limit** of a rate is what plain TCP carries over the same three hops into two disks, on the same machines. That of a catch-up is its backlog divided by what the load leaves of that rate.
  Plain TCP lets each route run at its own speed, so this limit assumes that an appliance gets a share in proportion to its speed.
- A catch-up ends when the lag is under 2 s. A host has finished when it holds less than 2 s of an average host's writes.
- Core time is from `/proc`. "Sending" is interrupts and the tunnel, and "system calls" includes the daemons' own socket and file calls. A catch-up's row ends when 90% of the hosts have finished.
- A power loss disconnects a guest and kills its processes. It drops the unsynced writes of etcd and of the source appliances, but not those of a journal, whose disk would be too small.
- The rollback, the incompressible data and the synchronous mode have a second, new deployment, so that they do not inherit the first one's placement.

## Before: 6cefa399

This run was at cluster version 4, because `tools.machines plan` does not set `initial_cluster_version`. The steps now finalize the upgrade, so the later runs are at 5.

The run held 146 cores for 34 minutes: 83 core-hours. Plain TCP carried 1.53 GB/s without disks, and 1.70 and 1.56 GB/s into two disks: 363,000 to 396,000 writes/s, or about 190,000 incompressible ones.
So the guests' CPUs limit it, and not their disks, which alone wrote 0.45 GB/s (the slowest) and 1.37 GB/s (the median). The slowest recovery guest received 0.18 GB/s, and the fastest 0.58.

| Phase | Seconds | Thousand writes/s: acknowledged, replicated | Write p50, p99, ms | p50 of 50%, 90%, all machines | Lag p50, p99, s | Gaps; longest, s | Seconds without a point |
|---|---|---|---|---|---|---|---|
| warm-up | 50 | 150, 151 | 3.8, 25 | 4, 4.8, 4.8 | 0.37, 2.6 | 0 | 0 |
| steady | 180 | 150, 151 | 3.1, 18 | 3.1, 3.7, 3.7 | 0.35, 1.7 | 1; 0.14 | 0 |
| burst | 20 | 374, 241 | 4.2, 29 | 3.8, 6.8, 6.8 | 7.4, 15 | 0 | 0 |
| burst-catch-up | 229 | 150, 164 | 3.4, 27 | 3.4, 3.8, 3.8 | 26, 31 | 8; 0.57 | 0 |
| appliance-loss | 61 | 150, 151 | 3.5, 34 | 3.4, 3.8, 3.8 | 0.83, 6.9 | 2; 1.5 | 1 |
| rebuild | 74 | 150, 136 | 3.1, 21 | 3.1, 3.5, 3.5 | 8, 17 | 0 | 0 |
| link-cut | 42 | 150, 7.1 | 3.2, 12 | 3.2, 3.7, 3.7 | 37, 58 | 1; 0.11 | 0 |
| cut-catch-up | over 357 | 150, 110 | 3.2, 28 | 3.2, 3.7, 3.7 | 100, 236 | 5; 0.14 | 0 |
| drain | 225 | 15, 112 | 2.2, 44 | 2.2, 3.1, 3.1 | 343, 453 | 26; 0.64 | 0 |
| rollback | 6.3 | 134, 133 | 2.7, 8.8 | 2.7, 4, 4 | 1.3, 4.3 | 1; 4.4 | 4 |
| incompressible | 60 | 149, 97 | 4.4, 59 | 4.2, 20, 20 | 28, 39 | 4; 0.27 | 0 |
| sync-50000 | 15 | 50, 51 | 70, 160 | 70, 87, 87 | 0.26, 0.41 | 0 | 0 |
| sync-100000 | 15 | 100, 101 | 83, 380 | 83, 113, 113 | 0.34, 0.8 | 0 | 0 |
| sync-150000 | 18 | 150, 151 | 87, 1,223 | 80, 140, 140 | 0.44, 2.6 | 0 | 0 |

| Phase | Seconds | Backlog, GB | Limit, s | 50%, 90%, all nodes finished, s | The last | Busiest recovery disk; the median |
|---|---|---|---|---|---|---|
| burst-catch-up | 229 | 14 | 13 | 30, 193, 229 | host39: 0.71 cores withheld, 2.8 times the mean backlog | recovery1: 86%; 52% |
| appliance-loss and its rebuild | 103 | 0.16 | - | 84, 102, 102 | recovery1: 4.5 cores withheld | recovery3: 92%; 61% |
| cut-catch-up | over 357 | 33 | 31 | 357, 357, 357 | host0: 0.54 cores withheld, 1.1 times the mean backlog | recovery3: 97%; 38% |

| Phase | Machines | Computing | System calls | Sending | Disk wait | Withheld | Idle | Busiest event loop, cores | MB/s: sent, written, read | Disk busy, %: median, highest |
|---|---|---|---|---|---|---|---|---|---|---|
| steady | hosts | 14% | 20% | 11% | 0% | 7% | 47% | 0.4 | 84, 3.4, 2.1 | 3.6, 5.1 |
| steady | source | 4% | 11% | 17% | 0% | 6% | 62% | 0.05 | 83, 0.01, 0 | 0, 0.53 |
| steady | recovery | 4% | 11% | 9% | 10% | 14% | 52% | 0.27 | 81, 237, 145 | 51, 73 |
| burst | hosts | 20% | 30% | 12% | 0% | 6% | 32% | 0.51 | 130, 108, 1.2 | 6.6, 9.5 |
| burst | source | 5% | 13% | 21% | 0% | 8% | 53% | 0.07 | 133, 0.03, 0 | 0, 0.78 |
| burst | recovery | 5% | 14% | 11% | 20% | 20% | 29% | 0.3 | 131, 373, 256 | 78, 97 |
| burst-catch-up | hosts | 14% | 19% | 11% | 0% | 7% | 48% | 0.41 | 93, 37, 1.7 | 3.8, 5.9 |
| burst-catch-up | source | 4% | 10% | 15% | 0% | 9% | 62% | 0.07 | 94, 0.02, 0 | 0, 1.9 |
| burst-catch-up | recovery | 4% | 11% | 8% | 8% | 17% | 53% | 0.29 | 93, 248, 172 | 48, 87 |
| cut-catch-up | hosts | 14% | 21% | 10% | 0% | 7% | 47% | 0.4 | 63, 81, 5.3 | 5.2, 8.1 |
| cut-catch-up | source | 3% | 9% | 13% | 0% | 5% | 70% | 0.06 | 63, 0.03, 0 | 0, 0.7 |
| cut-catch-up | recovery | 4% | 9% | 8% | 7% | 13% | 58% | 0.41 | 62, 190, 122 | 37, 97 |
| incompressible | hosts | 11% | 20% | 10% | 0% | 15% | 42% | 0.37 | 106, 140, 1.1 | 9.5, 25 |
| incompressible | recovery | 4% | 11% | 9% | 14% | 14% | 49% | 0.25 | 107, 310, 241 | 61, 86 |
| sync-150000 | hosts | 17% | 35% | 17% | 12% | 3% | 15% | 0.39 | 84, 179, 3.1 | 92, 94 |
| sync-150000 | recovery | 9% | 20% | 13% | 18% | 16% | 25% | 0.88 | 83, 258, 112 | 82, 93 |

Both failovers followed a power loss of the source site under load, took 0.5 and 0.8 s, and were exact on all 600 volumes, for 167 and 32 million writes. The second had every acknowledged write.
The rollback of 70 volumes took 5.7 s and was exact. 1,589 of 1,594 seconds had a point.

### What the machines waited for, and why the last were last

The recovery machines were idle for half of each catch-up, and no event loop exceeded 0.41 of a core there.

| Phase | Times the limit | Cause |
|---|---|---|
| Catch-up after the burst | 18 | **A slower machine.** Half of the hosts finished in 30 s, and 12 took over 120 s. One guest lost 4.2 of its 8 cores, and received 185 MB/s throughout, which is its rate with plain TCP. That the late hosts had their copies there is inferred. The balancer mostly moved primary roles, which changes neither what an appliance receives nor what it writes. It moved two copies, in 84 and 94 s, and only the second from that guest. No append waited for trimming in most of this tail. |
| Catch-up after the cut | Never | **More work, and all waiting for one.** The cut began with a lag of 17 s. The rebuild and later moves had left 8, 10, 12, 17, 10, 9 and 14 copies on seven appliances, and none on the one that had returned, for over 8 minutes. The disk with 17 copies had 1.2 to 2.5 GB free, and compaction kept it 97% busy, at 531 MB/s written and 452 read. The other appliances waited for the group's log budget, in 9,907 warnings. The backlog grew from 33 to 94 GB, until the load was lowered. |
| Incompressible data | 1.9 | **A slower machine.** Every appliance received 191 to 234 MB/s, about what the slowest can. Only 5 appends waited for trimming. |
| Lag p99 without a fault | 17 | Not separated. In the first 8 minutes, without a fault, 13 primary roles and 6 copies moved, and 9 copies were removed as slow: 8 of them at once, for one stall of a disk of about 1 s. |
| Synchronous p50 | 1.5 to 1.9 | **Busy.** The recovery event loops took up to 0.85 of a core at 50,000 writes/s already. A host's disk had 2 to 3 requests per write. |
| Gaps | | Apart from the faults, each was a grant timeout or one replacement of a slow sequencer, and lasted at most 0.64 s. Of the 52 grant timeouts, 23 involved a single host. |

A copy received 162 MB/s in the steady phase. It wrote 178 and read 15 MB/s while its disk was filling with kept points, and 237 and 145 over the steady phase, for most of which the disk was at its threshold of free space.

During the collapse, `lag_seconds` rose by a second per second, to 453 s, although the latest point advanced and was never more than 207 s old.

A wrong expectation: the earlier run at 5c646dd7 had caught up in 93 and 172 s, and lost 28 s of points with its sequencer. This one lost 1 s, and did not catch up. Which guest is slow, and where a role or a copy lands,
decides these figures more than the commit does. So one run can show a cause, but not a small gain.

## After: 895dc6e8, on fast guests

The changes are those of [late grants](late-grants.md), [the trimming backlog](trim-backlog.md), [the cost of maintenance](maintenance-cost.md), [slow appliances](slow-appliances.md) and [the batch path](batch-path.md).
Those entries measure each by itself, on one machine. These runs cannot separate them.

Plain TCP into two disks carried 1.94 GB/s, which is about the link's cap, and the slowest recovery guest received 0.34 GB/s. A disk alone wrote 1.05 to 1.53 GB/s.

| Phase | Seconds | Thousand writes/s: acknowledged, replicated | Write p50, p99, ms | p50 of 50%, 90%, all machines | Lag p50, p99, s | Gaps; longest, s | Seconds without a point |
|---|---|---|---|---|---|---|---|
| steady | 300 | 150, 151 | 4.2, 17 | 4, 5.4, 5.4 | 0.3, 1.1 | 0 | 0 |
| burst | 20 | 370, 291 | 4, 37 | 4, 6.5, 6.5 | 6.8, 11 | 0 | 0 |
| burst-catch-up | 20 | 150, 239 | 3, 24 | 2.8, 5.2, 5.2 | 13, 14 | 0 | 0 |
| appliance-loss | 62 | 150, 151 | 3.5, 18 | 3.5, 4.6, 4.6 | 0.35, 1.8 | 1; 1.1 | 0 |
| rebuild | 76 | 150, 151 | 3.2, 18 | 3.2, 5.9, 5.9 | 0.34, 4 | 0 | 0 |
| link-cut | 42 | 150, 0.64 | 3, 8.8 | 3, 3.7, 3.7 | 21, 42 | 0 | 0 |
| cut-catch-up | 70 | 150, 241 | 3.2, 28 | 3.1, 3.7, 3.7 | 33, 50 | 0 | 0 |
| rollback | 8.2 | 131, 132 | 3.2, 45 | 3, 16, 16 | 0.53, 1.8 | 1; 0.43 | 0 |
| incompressible | 60 | 150, 106 | 3.4, 32 | 3.2, 5, 5 | 24, 31 | 0 | 0 |
| sync-50000 | 15 | 50, 51 | 62, 1,028 | 62, 76, 76 | 0.26, 1.8 | 0 | 0 |
| sync-100000 | 15 | 100, 100 | 64, 153 | 64, 70, 70 | 0.2, 0.35 | 0 | 0 |
| sync-150000 | 18 | 149, 149 | 73, 1,171 | 73, 83, 83 | 0.26, 1.4 | 0 | 0 |

| Phase | Seconds | Backlog, GB | Limit, s | 50%, 90%, all nodes finished, s | The last | Busiest recovery disk; the median |
|---|---|---|---|---|---|---|
| burst-catch-up | 20 | 8.7 | 6.7 | 5.1, 14, 20 | host10: 0.35 cores withheld, 4.5 times the mean backlog | recovery4: 89%; 65% |
| appliance-loss and its rebuild | 40 | 0.12 | - | 38, 40, 40 | recovery4: 2.3 cores withheld | recovery4: 74%; 50% |
| cut-catch-up | 70 | 28 | 22 | 42, 62, 70 | host10: 0.68 cores withheld, 2.3 times the mean backlog | recovery1: 71%; 59% |

| Phase | Machines | Computing | System calls | Sending | Disk wait | Withheld | Idle | Busiest event loop, cores | MB/s: sent, written, read | Disk busy, %: median, highest |
|---|---|---|---|---|---|---|---|---|---|---|
| steady | hosts | 14% | 20% | 10% | 0% | 12% | 44% | 0.41 | 82, 3.4, 2 | 4, 4.2 |
| steady | source | 3% | 10% | 18% | 0% | 5% | 64% | 0.06 | 82, 0.03, 0 | 0, 1.1 |
| steady | recovery | 5% | 12% | 10% | 10% | 6% | 58% | 0.35 | 84, 243, 154 | 47, 69 |
| burst | hosts | 21% | 29% | 13% | 0% | 6% | 30% | 0.51 | 171, 67, 1.3 | 8.2, 12 |
| burst | source | 6% | 16% | 26% | 0% | 2% | 51% | 0.08 | 177, 0.03, 0 | 0, 1.7 |
| burst | recovery | 7% | 18% | 14% | 18% | 8% | 34% | 0.33 | 170, 447, 221 | 68, 82 |
| burst-catch-up | hosts | 15% | 21% | 13% | 0% | 5% | 46% | 0.43 | 133, 35, 1.9 | 6.3, 8 |
| burst-catch-up | source | 5% | 13% | 22% | 0% | 2% | 58% | 0.07 | 138, 0.03, 0 | 0, 1.7 |
| burst-catch-up | recovery | 7% | 16% | 12% | 16% | 6% | 43% | 0.36 | 145, 384, 214 | 55, 90 |
| cut-catch-up | hosts | 16% | 22% | 13% | 0% | 5% | 43% | 0.42 | 140, 61, 1.6 | 7.2, 14 |
| cut-catch-up | source | 5% | 13% | 20% | 0% | 6% | 56% | 0.08 | 141, 0.04, 0 | 0, 1.8 |
| cut-catch-up | recovery | 7% | 15% | 12% | 14% | 8% | 44% | 0.36 | 146, 370, 167 | 60, 69 |
| incompressible | hosts | 15% | 24% | 12% | 0% | 5% | 42% | 0.44 | 114, 138, 0.47 | 13, 17 |
| incompressible | recovery | 5% | 13% | 10% | 14% | 15% | 44% | 0.29 | 115, 319, 214 | 56, 78 |
| sync-150000 | hosts | 19% | 30% | 15% | 9% | 5% | 22% | 0.41 | 82, 155, 2.5 | 72, 82 |
| sync-150000 | recovery | 8% | 19% | 12% | 15% | 10% | 36% | 0.78 | 82, 252, 122 | 77, 83 |

Both failovers were exact, and all 970 seconds had a point. Only 2 appends of the first deployment waited for trimming, and the returned appliance had its 10 copies again after 50 s.
The last hosts were those with **more work**: 4.5 and 2.3 times the mean backlog.

## After: 98f774f8, on starved guests

This is the last build. The first deployment's guests carried 1.61 GB/s of plain TCP when they ran alone, and 1.19 GB/s while two other deployments of this run measured theirs.
**Running the three side by side may have cost each of them CPU time**, which was a mistake. The other two had ended before the power loss. The limits below use 1.19 GB/s, and the slowest recovery guests received 0.17 and 0.18 GB/s.
The steady load needs 0.165 GB/s for an even share, so those two had no spare capacity. The second deployment had other guests, with 1.52 GB/s.

| Phase | Seconds | Thousand writes/s: acknowledged, replicated | Write p50, p99, ms | p50 of 50%, 90%, all machines | Lag p50, p99, s | Gaps; longest, s | Seconds without a point |
|---|---|---|---|---|---|---|---|
| steady | 600 | 150, 151 | 6.2, 54 | 5.4, 9.1, 9.1 | 12, 26 | 0 | 0 |
| burst | 20 | 373, 123 | 13, 113 | 11, 26, 26 | 26, 30 | 0 | 0 |
| burst-catch-up | over 160 | 149, 140 | 18, 99 | 15, 25, 25 | 65, 73 | 0 | 0 |
| drain | 73 | 8.6, 121 | 12, 59 | 11, 15, 15 | 68, 76 | 0 | 0 |
| appliance-loss | 63 | 150, 142 | 6.8, 87 | 5.9, 20, 20 | 0.98, 16 | 1; 1.2 | 0 |
| rebuild | 64 | 150, 151 | 5.9, 70 | 5.2, 24, 24 | 19, 23 | 0 | 0 |
| link-cut | 42 | 150, 2.3 | 7.4, 83 | 6.2, 26, 26 | 43, 63 | 0 | 0 |
| cut-catch-up | over 150 | 150, 148 | 8.8, 91 | 7.7, 25, 25 | 62, 67 | 0 | 0 |
| rollback | 23 | 132, 137 | 4.4, 35 | 4.2, 9.1, 9.1 | 13, 15 | 1; 0.72 | 0 |
| incompressible | 60 | 150, 88 | 5.2, 34 | 4.8, 7.1, 7.1 | 29, 41 | 0 | 0 |
| sync-50000 | 15 | 52, 51 | 87, 216 | 87, 103, 103 | 0.33, 0.57 | 0 | 0 |
| sync-100000 | 15 | 102, 101 | 99, 492 | 99, 140, 140 | 0.41, 1.1 | 0 | 0 |
| sync-150000 | 18 | 145, 145 | 134, 2,785 | 129, 667, 667 | 1.5, 4 | 0 | 0 |

| Phase | Seconds | Backlog, GB | Limit, s | 50%, 90%, all nodes finished, s | The last | Busiest recovery disk; the median |
|---|---|---|---|---|---|---|
| burst-catch-up | over 160 | 27 | 49 | 160, 160, 160 | host0: 0.52 cores withheld, 1.4 times the mean backlog | recovery3: 61%; 52% |
| appliance-loss and its rebuild | 76 | 2.1 | - | 67, 76, 76 | recovery3: 0.19 cores withheld | recovery5: 88%; 75% |
| cut-catch-up | over 150 | 31 | 57 | 150, 150, 150 | host0: 1.6 cores withheld, 1.4 times the mean backlog | recovery5: 63%; 47% |

| Phase | Machines | Computing | System calls | Sending | Disk wait | Withheld | Idle | Busiest event loop, cores | MB/s: sent, written, read | Disk busy, %: median, highest |
|---|---|---|---|---|---|---|---|---|---|---|
| steady | hosts | 13% | 19% | 9% | 0% | 14% | 45% | 0.43 | 83, 13, 2.2 | 4.6, 8.3 |
| steady | source | 4% | 10% | 16% | 0% | 17% | 52% | 0.07 | 83, 0.04, 0 | 0, 2.6 |
| steady | recovery | 6% | 12% | 10% | 10% | 17% | 46% | 0.33 | 86, 225, 133 | 50, 68 |
| burst | hosts | 18% | 31% | 8% | 0% | 10% | 33% | 0.51 | 70, 192, 0.87 | 13, 19 |
| burst | source | 3% | 8% | 13% | 0% | 17% | 59% | 0.07 | 69, 0.04, 0 | 0, 1.6 |
| burst | recovery | 4% | 10% | 7% | 10% | 20% | 49% | 0.27 | 68, 180, 107 | 48, 65 |
| burst-catch-up | hosts | 12% | 19% | 8% | 0% | 19% | 42% | 0.38 | 79, 78, 2.6 | 7.1, 15 |
| burst-catch-up | source | 3% | 8% | 14% | 0% | 14% | 61% | 0.07 | 80, 0.04, 0 | 0, 1.8 |
| burst-catch-up | recovery | 5% | 11% | 9% | 9% | 23% | 44% | 0.28 | 83, 204, 101 | 51, 61 |
| cut-catch-up | hosts | 12% | 19% | 9% | 0% | 20% | 40% | 0.42 | 84, 74, 2.5 | 7.6, 18 |
| cut-catch-up | source | 4% | 9% | 14% | 0% | 14% | 59% | 0.08 | 84, 0.04, 0 | 0, 1.5 |
| cut-catch-up | recovery | 5% | 10% | 8% | 9% | 16% | 52% | 0.29 | 83, 214, 100 | 47, 63 |
| incompressible | hosts | 13% | 24% | 10% | 0% | 13% | 40% | 0.41 | 94, 142, 0.31 | 8.9, 11 |
| incompressible | recovery | 5% | 13% | 10% | 13% | 21% | 39% | 0.29 | 97, 273, 198 | 61, 75 |
| sync-150000 | hosts | 16% | 26% | 12% | 10% | 9% | 27% | 0.39 | 81, 150, 2.3 | 70, 81 |
| sync-150000 | recovery | 8% | 15% | 11% | 11% | 24% | 30% | 0.52 | 80, 248, 142 | 70, 87 |

Both failovers were exact, for 180 and 33 million writes. The first abandoned a lag of 66 s, and the second had every acknowledged write. All 1,477 seconds up to their points had a point.
The only gaps were 1.2 s for the sequencer's power loss, and 0.72 s for the rollback.

Neither catch-up ended. The burst began with a lag of 25 s, and the cut with one of 22 s. The load was lowered between them, to drain the backlog. The cause is **slower machines**: two recovery guests lost 3.0 to 3.8 cores,
and no appliance received over 197 MB/s. The recovery machines were idle for 44 to 52% of those phases, their disks were at most 63% busy, and 5 appends waited for trimming.
The balancer took the slowest from 10 copies to 6 or 7, over minutes. Why the others then did not go faster is not known.

### The old build on the same guests

6cefa399 ran on the first deployment's guests just before, alone and at cluster version 5. Its runs had no failover, and no fault but the burst.

| | 6cefa399 | 98f774f8 |
|---|---|---|
| Lag without a fault: p50, p99, s | 3.0, 24, in 100 s | 12, 26, in 600 s |
| Gaps before the burst | 7 in 160 s | None in 660 s |
| Thousand writes/s replicated in the catch-up after the burst | 120, for 174 s | 140, for 160 s |
| Gaps in the burst and its catch-up | 18 | 0 |
| Synchronous p50 at 50,000, 100,000 and 150,000 writes/s, ms | 73, 87, 160 | 87, 99, 134, on other guests |

So on such guests **neither build catches up under the load**, and much of the gain in catch-up and lag between the first two tables may be due to faster guests. The gain in points holds on both kinds.
That old run's rollback waited 180 s, because the incompressible load began before it had ended. Its figures for those two phases are invalid.

## After the earlier relief and the transfer of sequencers, on mixed guests

These runs answer question 6, and took 67 core-hours on one set of guests, one deployment at a time. The first used 4cb60ede, and the second the [corrected relief](slow-appliances.md#the-cause-of-the-slow-catch-up).
They are shorter, have no lost appliance, and end with a kill of the source site's processes. Plain TCP into two disks carried 1.73 and 1.76 GB/s. Both failovers were exact, and every second had a point.

| Run | Phase | Seconds; the limit | Thousand writes/s replicated | Lag p50, p99, s | 50%, 90%, all hosts finished, s | Recovery disks busy: the busiest; the median |
|---|---|---|---|---|---|---|
| 1 | steady | 180 | 151 | 0.32, 1.6 | | 56%; 45% |
| 1 | burst-catch-up | 29; 7.5 | 205 | 13, 16 | 2.5, 21, 29 | 97%; 69% |
| 1 | cut-catch-up | About 140; 25 | 196 | 24, 49 | 45, 87, about 140 | 71%; 50% |
| 2 | steady | 100 | 151 | 0.34, 0.55 | | |
| 2 | burst-catch-up | 32; 5.2 | 188 | 9.4, 12 | 2.3, 9.4, 32 | 92%; 71% |
| 2 | cut-catch-up | Over 127; 24 | 188 | 29, 46 | 37, and not within 127 | 76%; 59% |

In the first cut's catch-up, the recovery machines spent 6% of their time computing, 15% in system calls, 11% sending and 11% on the disk; 10% was withheld, and 46% idle.
The last hosts waited for **slower machines**, which received about the steady load. One copy left its set as slow in the two steady phases, after a disk stall of 2 s. Three drains of the sequencer's appliance left no gap.

The [large site](../docs/performance.md#a-large-site) now drains after an overload, but needs over 2 minutes. Only one copy moved to relieve an appliance, so that gain is probably due to the changes to trimming.
It still had 6 verdicts on slow sequencers and 190 moves for balance in 330 s, but 323 successors continued their term, and the only sampled gap was the killed sequencer's.

### The large site before those changes

The builds were 895dc6e8 and 98f774f8.

| | Target | Fast guests | Starved guests |
|---|---|---|---|
| Writes/s for 10 minutes; the cap | Half of the cap | 178,000; 352,000 | 150,000; 296,000 |
| Lag of the large group: p50, p99, s | p99 of 1: **missed** | 0.75, 76 | 1.9, 22 |
| Lag of the small groups | The same | 0.6, 1.0 | 0.68, 2.8 |
| Sampled gaps; the longest | None of a second: **missed** | 278; 1.6 s | 258; 2.4 s |
| Host latency of the median load generator: p50, p99, ms | | 7.6, 63 | 11, 145 |
| The large group's lag after 60 s at 90% of the cap, and after another 100 s at the first rate | It catches up: **missed** | 33 s, and 135 s | 45 s, and 74 s |
| `failover --all`, after the lag has gone | 30 s | 2.6 s | 2.5 s |
| Volumes whose written part equals production | All | All | All |

In the first of these runs, one recovery guest lost about 3 cores for minutes at a time. Its trimming held up one stream, which caused the large group's high lags.

## At the limits

| Case | Build | Result |
|---|---|---|
| Uniform writes to 10 GB of volumes per host machine, with 7.5 GB of page cache | Between the first two tables, on fast guests | The lag's p99 was 1.2 s. In the burst, 344,000 of 369,000 writes/s were replicated, and the catch-up took 5 s. But the hosts' write p99 was 6.6 s, probably from the kernel's throttling of dirty pages. |
| Then a burst that overflows every spill of 256 MiB | The same | **Replication stopped for good.** 37 GB were dirty, and the gap's pin filled the disks. 44 copies left their sets as full, and 107 rebuilds began on disks that were as full. Each appliance kept 3 to 4 GB of log that offered no point. The failover was exact, at the last point before the gap. |
| The same, after fixes for the last two causes | 98f774f8, on starved guests | The log shrank from 16 to 2 GB. The resync did not converge in 98 s under load, and ended 105 s after the load. Copies still left full disks, up to 16 were on one appliance, and 77 statuses said that a failover was impossible, because a stream had no primary. The failover was exact. |
| A journal of 64 GB, the largest that the disks hold | As in the first row | 45 s after the burst, the lag was 53 s and rising. Three disks wrote and read 3.5 times what they received, and held 6 hosts to about a fifth of their rate. |

A check of only the first 16 MiB of each volume reported missing writes after the third case. Those that it printed lay beyond that prefix, and the check of every byte passed.

[The large site](#the-large-site-before-those-changes) carried half of plain TCP for 10 minutes in both runs, but not an overload: one saturated disk held up a few streams of the large group.
Its balancer moved 140 sequencers in the first run's 10 minutes, and each move was a gap.

## What stands in the way

| Missed goal | Measurement | Obstacle |
|---|---|---|
| Incompressible data at 150,000 writes/s | 106,000 and 88,000: 46% and 49% of the limit | In every run, all appliances received about what the slowest can, 144 to 235 MB/s, with no disk over 78% busy in the last two. On fast guests, no copy moved in 90 s of overload, probably because every possible target had a backlog too. |
| A catch-up within twice the limit | 3.0 and 3.2 times on fast guests; 3.9 to over 5 on mixed ones | The limit assumes shares in proportion to speed, but the slowest guest receives 140 to 250 MB/s for a steady share of 165. Which guest is slow changes within a minute, and a relief takes 10 s to decide and 15 to 35 s to move a copy. [Two attempts](slow-appliances.md#the-cause-of-the-slow-catch-up) did not help. |
| Lag p99 of 1 s | 1.1 s on fast guests; 1.6 and 0.55 on mixed ones | The virtual disks stall for 1 to 2 s, and a point needs both copies of every stream. |
| Asynchronous p50 of 1.5 times the site's round trip, 4.5 ms | 4.2 ms on fast guests, 3.4 and 4.2 on mixed ones, and 6.2 on starved ones | A write waits for a grant, whose round trip through the tunnels takes 2 to 3 ms on idle guests. On the starved ones, 14 to 17% of the hosts' and source appliances' CPU time was withheld. |
| Synchronous p50 of 70 ms at 150,000 writes/s | 73 ms on fast guests | Recovery event loops take up to 0.8 of a core, and the disks at both sites are 70 to 80% busy with small syncs. |

The synchronous p99 of 1.2 s was not investigated. All runs together took 470 core-hours.

## The cost of the fixes at the limits

`bench/run modes --duration 2` in memory, `a0eaf16d` against `88ab18ba`, three alternating runs each, in thousands of writes/s:

| Case | Before | After |
|---|---|---|
| Asynchronous, depth 32 | 235 to 273 | 244 to 282 |
| Asynchronous, depth 1 | 49.1 to 52.5 | 47.6 to 49.5 |
| Synchronous, depth 32 | 39.9 to 40.3 | 39.1 to 40.2 |
| Synchronous, depth 1 | 2.06 to 2.12 | 1.92 to 2.04 |
| Failed over, depth 32 | 79 to 95 | 83 to 89 |

Both cases at depth 1 are 5 to 7% slower in the median, and the synchronous ranges do not overlap. Counting found no cause on the path of a write.

`a0eaf16d` and `fe8516e5` each took 4 KiB writes at depth 1 on a local cluster of two hosts, once, on a busy machine:

| Per write | Before | After |
|---|---|---|
| Asynchronous host, by `strace`: `pwrite64`, `statx`, `sendmsg`, `recvfrom` | 1.00, 1.02, 2.24, 2.23 | 1.00, 1.03, 2.20, 2.19 |
| Synchronous recovery site: `pwrite64`, `pwritev`, `sendmsg`, `recvfrom` | 2.36, 2.31, 5.89, 7.92 | 2.34, 2.29, 5.76, 7.78 |
| Asynchronous host, by callgrind: instructions of the functions whose calls per write are equal or new | 5,096 | 5,212 |
| The same for a synchronous host | 31,696 | 31,956 |

The host's only new function is `WriteTimeRecord::try_record_write`, with 26 instructions. The recovery site's `compute_space_share` adds about 2,800, which is about 1 µs of a synchronous write's 1,800 µs of CPU time.
The totals, and the calls that poll, vary with the elapsed time under these tools, and show nothing.

Five more alternating runs of `a0eaf16d` and `88ab18ba` repeated the difference, with overlapping ranges. So it is probably real, and its cause is still unknown; the commits between them were not bisected.

| Depth 1, thousands of writes/s: median and range | Before | After |
|---|---|---|
| Asynchronous | 52.1, 49.7 to 53.6 | 49.3, 47.8 to 50.7 |
| Synchronous | 2.12, 2.03 to 2.16 | 2.02, 2.01 to 2.17 |

## 0.7.0 against 0.6.0

`bench/run modes --duration 2` with data in memory, on 32 virtual cores, in three alternating runs. Thousands of writes per second, in the order of the runs:

| Case | `5c646dd7` | `9447caf6` |
|---|---|---|
| Asynchronous, depth 1 | 54.2, 55.1, 45.9 | 49.8, 35.0, 52.7 |
| Asynchronous, depth 32 | 246, 284, 204 | 273, 206, 274 |
| Synchronous, depth 1 | 2.26, 2.17, 1.87 | 1.60, 1.83, 1.77 |
| Synchronous, depth 32 | 41.3, 44.8, 35.4 | 24.2, 37.3, 19.7 |
| Failed over, depth 1 | 9.9, 10.6, 10.5 | 7.0, 9.4, 7.5 |
| Failed over, depth 32 | 79, 87, 96 | 67, 91, 86 |
| Seconds that the virtual cores waited for the host | 0.5, 9.9, 18.6 | 67.3, 23.8, 43.8 |

The synchronous and failed-over cases were slower in the median, by 10% or more except for failed-over writes at depth 32. The host withheld more CPU time in every run of the new version, so these runs neither show nor exclude a regression.
