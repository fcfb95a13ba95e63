# A site of 256 hosts and 513 groups

## The question for separate machines

Does the sustained rate grow linearly from 4 to 16 appliances per site, and what limits it?

One machine cannot answer that. Its 32 cores are saturated by 8 hosts and 4 appliances per site at 230,000 to 270,000 writes/s. The whole
layout (256 hosts, 10,240 volumes, 513 groups, 16 appliances per site) took 24 cores on average at `d97269fb`, while it started and ran at 10,000 writes/s.

The plan, with `tools.machines.site`, whose steps all pass on loopback addresses with a quarter of the layout:

1. The quarter on 12 machines, for minutes: find the first limit, and fix it on one machine.
2. A quarter, a half and the whole layout in short steps, each beside plain TCP. Then one run of 10 minutes on the whole layout, with its failover.

## The quarter, at `d870e490`

4 recovery machines and 4 host machines with 8 cores, and 4 source machines with 4. Plain TCP carried 739 MB/s, which is 172,000 writes/s. The hypervisor withheld up to
2.6 cores of a guest, and 4.1 in the last row. One step each.

| Offered | Lag p99, large / small groups, s | Recovery event loop, cores | Notes |
|---|---|---|---|
| 50,000 | 1.11 / 0.71 | 0.61 to 0.78 | |
| 100,000 | 0.84 / 0.71 | 0.60 to 0.77 | About 25,000 disk writes/s per appliance |
| 130,000 | 1.86 / 1.56 | 0.57 to 0.77 | Trimming fell behind, and 44 groups lost a copy as slow. |
| 100,000, failed over | | 0.9 | 62,000 achieved. The failover took 3.6 s, and all 2,560 volumes were exact. |

The event loop's use hardly depends on the rate. It follows the number of batches: 136 copies, each with up to 25 a second. Maintenance passes, which ran after each batch, were 23% of its profile.
Two changes follow: the pause between passes grows with the number of copies, and a site with many streams sends fewer, larger batches.

## The quarter, at `ee2e6161`, with both changes

Other guests: plain TCP carried 228,000 writes/s, but the slowest recovery machine's share allowed only 152,000. The two changes were not measured apart.

| Offered | Lag p99, large / small groups, s | Recovery event loop, cores | Notes |
|---|---|---|---|
| 100,000 | 1.54 / 0.90 | 0.44 to 0.51 | The 1.54 s is from the first 3 s. |
| 125,000 | 2.06 / 4.57 | 0.44 to 0.55 | About 20 streams per appliance wait for trimming. |
| 70,000, with an appliance lost at each site | 2.81 / 1.55 | 0.54 to 0.59 | The longest gap was 0.64 s. The lag rose only when the rebuild began. |

The next limit was trimming. A busy small group turns its 80 MB over in seconds, and its maintenance step waited in one queue with those of 135 other copies.
Up to 8 steps now run at once.

The next twelve guests had an older processor, carried 110,000 writes/s of plain TCP, and lost up to 4.6 of their 8 cores. They did not sustain 70,000: 55 groups lost a copy as slow, and at 93,000, 100 did.
The removed copies joined at the head 1,489 times in 150 s. An appliance that was then killed held the only copy of many streams, which stopped. So that run says nothing about the trimming change.

The whole layout needs 48 machines. The quarter, the half and a quarter with the archive fit on the same ones side by side, with one more for the object store.

## Side by side, with the trimming change

These guests lost up to 4.6 of 8 cores. One step each; the machines were lost before the whole layout ran.

| Layout | Plain TCP | Offered | Lag p99, large / small groups, s | Notes |
|---|---|---|---|---|
| Quarter | 204,000 | 124,000 | 2.05 / 1.13 | Trimming kept up, and no copy was removed. |
| Half | 357,000 | 200,000 and 248,000 | 16.8 at 248,000 | Not sustained. Guests that were short of CPU time lost their copies as slow. |
| Quarter with an archive, 70 s | 150,000 | 64,000 | 1.93 / 1.07 | The archive received 18.8 GB without a gap. Its lag was 3.9 s at the median, and at most 5.4 s. |

## The remaining question

The whole layout now passes on one machine with `bench/large-site 16`, but 10,000 writes/s take 24 of its 32 cores. An overloaded site now keeps its copies.
Still unknown: what rate do 16 appliances per site sustain, against 4 and 8 on the same machines and build, and does that last for 10 minutes with a lost
appliance at each site? That needs one machine per appliance and 16 for the hosts: 48 machines, for about 20 minutes.

## The whole layout

The tables are [below](#the-figures-of-060). The steps and the run at 240,000 writes/s used `719be4b4`, and the run at 160,000 used `16af8390`.
The 48 machines were needed for 41 minutes, because the first long run failed.

- **Wrong guess:** 319,000 writes/s passed a step of 30 s, so 240,000 seemed safe for 10 minutes. The lag began to grow with the loss of the appliances. Appends waited about
  44,000 s in total for trimming, against 72 s at 160,000. One small group's lag grew by a second per second for the last 7 minutes, so it offered no new point at all.
  That build lacked the fix for [uneven catch-ups](bugs/uneven_catch_up_trims_unoffered_points.md), which may be the cause. The rate was not tried again.
- The longest gap rose from 1.8 to 7.3 s. Between the runs, `67f1ef81` made a slow sequencer stay longer, so this may be its cost. The guests' stalls differed too.
- The rejoin loop is much smaller: 706 and 444 joins in the long runs, for 2,176 copies.
- **The second check of failed-over writes reported violations, and was invalid.** Each machine chose the volumes that it served when its load began. One guest stopped answering, began
  late, and chose 50 volumes that others had chosen too: the machines checked 10,290 of 10,240. Five checks then found writes that their own history lacked, and four of those missed their own.
  For three of the four hosts whose volumes they name, the late machine's report names that host too. I take this for the cause, but did not repeat the run.
  The first check had no such overlap and no violation. The volumes are now chosen before any machine's load begins.

## The figures of 0.6.0

The large site has 256 hosts, 10,240 sparse volumes of 100 GiB, 513 groups and 16 appliances per site. One group, of 64 hosts and 1,024 volumes, gets half of the writes.
`tidemark-load` skews them over the volumes, and over 2 MiB of each. The layouts with 4 and 8 appliances are a quarter and a half of that.

Each appliance has its own AMD EPYC guest, with 4 cores at the source site and 8 at the recovery site, and 16 hosts share a guest with 8. The sites are 40 ms apart. The disks are
virtual, with ext4 and 24 GB free, so thinning is off, and the journals are reduced to 80 MB and, for the large group, 1.2 GB per appliance. Traffic crosses user-space tunnels, which
take about one core of each guest. The hypervisor withheld 1 to 2 cores of a typical guest with 8, and up to 4.7, so speeds vary by the minute. Two such guests were replaced, after
they had raised the large group's lag to 16 s at 240,000 writes/s. The **cap** is what plain TCP carries over all hops into two disks, at 4,290 bytes per write.

```sh
python3 -m tools.machines /srv/plan plan --data-directory /srv/data --hosts-per-machine 16 --volumes-per-host 40 \
    --volume-bytes 107374182400 --host-machines h{0..15} --source-machines s{0..15} --recovery-machines r{0..15}
# Copy /srv/plan to every machine, and run each of these on all of them at once.
python3 -m tools.machines /srv/plan measure-capacity 8      # Add up the source machines.
site() { python3 -m tools.machines.site /srv/plan /srv/logs "$@"; }
site start
site create-groups --large-journal-size 19200MB --small-journal-size 80MB --group-option=--thinned-size=0
site load --rate 160000 --seconds 600 --lose-appliances-after 60
site --help                                                 # Lists the steps of the failover and its checks.
```

### Scaling

Each cell is one step of 30 or 40 s without a fault: the site's writes/s, and the lag p99 of the large group and of the small ones.

| Appliances per site | Cap | 15,000 writes/s per appliance | 20,000 | 28,000 |
|---|---|---|---|---|
| 4 | 201,000 | 60,000: 0.9 and 0.8 s | 80,000: 0.8 and 0.8 s | 112,000: falls behind |
| 8 | 248,000 | 120,000: 2.3 and 1.1 s | 160,000: falls behind | 223,000: falls behind |
| 16 | 721,000 | 239,000: 3.1 and 1.2 s | 319,000: 3.3 and 1.4 s | Not run |

The rate grows about linearly, and stays at 40 to 48% of the cap. The large group's lag grows with the site, because each of its points waits for the slowest guest.

### Ten minutes with lost appliances

After 60 s, the large group's sequencer and a recovery appliance are killed, and stay down. After the load, the source site is killed, and every group fails over.
**The site sustained 160,000 writes/s, which is 24% of the cap. The targets of 85%, a lag p99 of 1 s and no gap of a second are missed.** These are the only two runs:

| | 240,000 writes/s | 160,000 writes/s |
|---|---|---|
| Cap | 721,000 | 668,000 |
| Lag of the large group: p50, p99, s | 100, 402 | 0.87, 11 |
| Lag of the small groups | 0.68, 83 | 0.60, 3.3 |
| After the loss | The large group and a few small ones caught up only when the load ended. | Every copy was rebuilt within 53 s. |
| Sampled gaps; the longest | 19,903; 1.8 s | 18,423; 7.3 s |
| Host latency of the median load generator: p50, p99, ms | 9.6, 69 | 9.0, 126 |
| `failover --all`; the target is 30 s | 5.1 s | 5.5 s |
| Volumes whose written part equals production | All 10,240 | All 10,240 |
| Writes/s of the same load, failed over, for 20 s | 188,000; every write checked | 127,000, while one guest stopped answering; [the check was invalid](#the-whole-layout) |

| Limit | Cause |
|---|---|
| The rate | A recovery appliance serves its 140 copies on one event loop, which took 0.6 to 0.8 of a core, or up to 0.9 when failed over. A guest that also loses CPU time falls behind, and a point needs every stream. |
| The catch-up | A copy accepts writes only as fast as it trims. The small journals turn over in seconds, and at 240,000 writes/s their appends waited for that. |
| The gaps | A write that gets no grant within `grant_timeout` is acknowledged without a point. That caused 97% of the hosts' interruptions. Hosts and source appliances need dedicated CPUs. |

With an archive in MinIO on one more guest, the layout with 4 appliances carried 64,000 writes/s for 70 s, of a cap of 150,000. Its lag p99 was 1.9 and 1.1 s, and the archive's lag at most 5.4 s.
