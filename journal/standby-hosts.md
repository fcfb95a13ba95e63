# Standby hosts

## Problem

After a failover, production ran on the appliances without a second site, and a failback read every block. A switchover within seconds needs
disks at the other site that are nearly current, and a reverse replica that already equals them.

## How a standby is written

| Option | Verdict |
|---|---|
| Endless `PHASE_COPY` rounds of a `Restore`, as first proposed | Not built. A restore suspends its stream, so nothing is resynced and no checkpoint retires marks. Each round would be a new specification, which the other site owns, and so stops when that site is dead. A restore's progress is deliberately not stored. |
| Replaying the journal's batches | Not built. It writes and replicates every version of a hot block, and needs a second path for revert records and trimmed logs. |
| Rounds between pinned points, written like a client whose records are dropped | Chosen. It reuses the listing, the marks, the old-disk checks and the resync. Rounds of 1 s replicate 34 to 41% of the written bytes of the zipf load. |

A round does not compare hashes first, as a rollback does: nearly every listed block differs, and the journal would read each twice.

A stream without any range counted as an initial copy, and was compared in full at each epoch. A standby has no range before its first activation, so that rule now excludes it.

## The cost of following

8 hosts with 32 volumes of 64 MiB in tmpfs, 8 KiB zipf writes at 120,000/s for 8 s. One run each, on a machine with a load average of 30 to 48. CPU in µs per production write:

| Process | Without standbys | With |
|---|---|---|
| Journal appliances | 20.4 | 25.7 |
| Standby hosts | | 9.0 |
| Reverse relays | | 3.6 |
| Reverse journal | | 7.0 |

That is 25 µs beside about 68, so one CPU-bound machine would sustain about 73% of its rate. Longer rounds help little: with 2.4 times the writes per round, the copied share fell only from 41% to 34%.

So standbys are throttled to 16 MiB/s per host while production's batches queue. A fixed duty cycle was rejected, because it would leave an unsaturated site's standbys behind.
The signal is the age of the latest point above its recent minimum, because a fixed lag threshold would always throttle a long link.

p99 lag in ms, confined to 6 cores that other programs used too (load average 88 to 111). One run each, so it shows only a direction:

| Writes/s | Without standbys | Unthrottled | Throttled |
|---|---|---|---|
| 40,000 | 168 | 499 | 430 |
| 55,000 | 259 | 844 | 585 |
| 70,000 | 268 | 1,329 | 673 |
| 85,000 | 279 | 3,546, at 68,000 writes/s | 4,135, at 84,000 writes/s |

One run of `bench/run switchover` (1 GiB in tmpfs, 40 ms, load average 39) took 1.0 to 1.7 s for each of six switchovers after 50,000 writes/s.
The link carried 1.01 to 1.06 times the written bytes toward the journal, and 0.39 to 0.41 times the other way.

## When a scan is skipped

A demoted volume skips its comparison only if one process has had it open across the demotion. That fact is in memory, so a restart cannot inherit it.
A failback still reads every volume: see `bugs/failback_after_planned_failover_trusts_old_disk.md`. That read is now paced, and `--prepare` moves it before the downtime.

## A rollback to the other direction's point

A request that pins the point needs a release on every path, including a failover that replaces the rollback. Instead the other coordinator derives the pin from the
specification that it already receives. The point can be trimmed before that, so the hosts read from it before they confirm.
