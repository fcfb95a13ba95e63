# Deciding that a copy is slow

[copy-scheduling.md](copy-scheduling.md#slow-copies) has the first signals that were tried.

## Disks

| Measure | Result |
|---|---|
| Three of a copy's last eight writes | On a throttled disk each write takes over a second, so `slow_disk` reached 3.08 s of lag in 1 of 96 seeds. |
| That, and the highest such value of the disk in the last 2 s | Passed, but needed two mechanisms, and neither saw a write in progress. |
| One filter by count for the disk | Not built: it counts one stall once per stream. |
| **The lowest latency of ten intervals of 125 ms, each with its longest request, finished or not** | Chosen. It counts time, so one meter serves a disk, and also a backup's replies. 100 of 100 seeds pass. |

A disk can also be too slow for trimming while its appends are fast, because the log limit holds them back. So the copies' trim
backlogs are compared too. The first version had no minimum duration, and a unit test removed a backup that trimmed a moment after its primary.

The lag is measured against the lowest offset between a batch's label and its arrival. After a clock jumped back by a minute, that showed
a minute of lag for hours. The baseline now moves when a label does not advance or the term changes.

## Links

Every backup replies late while the links are saturated, so late replies alone prove nothing. Each row adds a condition to the one before:

| Condition | What failed on separate machines |
|---|---|
| The stream commits 25% less than before | An initial copy removed backups on all four appliances: its first streams lose throughput to the later ones. |
| The backup's whole appliance also appends 30% less | One removal near the end of an initial copy, and one after a silence of 1.9 s at its start |
| The stream is not resyncing | An overload of the whole site removed three backups in 4 s. |
| The backup's throughput has fallen 30% further than the primary's | Under the fault check's bursts, six primaries gave up their roles in 3 s without a fault, and three of five groups did not heal. |
| **The baseline is the lowest recent rate, instead of the mean** | Chosen |

A primary behind a slow link sees only late batches, as behind a slow WAN or host. It gives up its role if another primary has just
removed a backup of its appliance. It reads that from etcd: as a message, the verdict queued behind the batches on the slow link, and
10 of 17 seeds of `slow_appliance_link` failed.

## The healing check

[Performance](figures-0.4.0.md#faults-on-separate-machines) has the schedule. In the first two runs, the disk replacement was refused because a copy was missing.

| Build | Result |
|---|---|
| Development | Four of five groups passed. The run is invalid: a second round of faults overlapped the fifth group's check. |
| Before `9185011` | Three of five groups were still degraded after 180 s, because the end of a burst was taken for a slow link. No data was wrong. |
| `0427128` | All five passed. A client machine was lost, so three groups' clients ran on the source appliances' machines and started 20 s late. |

## What is not detected

In one run, a guest lost half of its CPU time to the hypervisor just after it had taken two primary roles back. Its streams committed
about 20% less, its disk was fast, and it kept its roles until a host overflowed 20 s later. It also found a healthy peer unreachable, which
then gave up a primary role of its own for 10 s.

In two runs without an injected fault, a guest lost about 40% of its CPU time from the start of the load, and was not removed.
The link verdict needs a fall in throughput, and a machine that is slow from the start has none.

`Membership::get_downtime` includes the time for which the observer was cut off. In the fault check, a coordinator returned from 36 s of isolation
and replaced three copies of a peer that had been silent for 4 s. Placement ignores free space, so a disk reached 97%. This is not fixed.
