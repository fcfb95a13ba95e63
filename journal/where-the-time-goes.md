# Where the time of the main job goes

## The questions for separate machines

One machine cannot carry 150,000 writes/s through 16 appliances with their own disks and a 40 ms link. So each of these needs the full size:

1. At 6cefa399, which resource or wait limits the rate, the catch-up, the lag and the points, and how far is each from what the hardware allows?
2. What breaks at this size in a burst that overflows the spill, with volumes larger than the page cache, and with the largest journal that the disks hold?
3. Does the [large site](large-site.md) carry half of plain TCP for 10 minutes with a lost appliance at each site, and what happens above that? Its rate grew linearly with the appliances, so 8 per site answer this.
4. Which of the limits of question 1 remain after the changes that it prompted, and is the failover still exact?
5. How much of the gain is due to the changes, and how much to faster guests? That needs 6cefa399 and the final code on the same machines.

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
