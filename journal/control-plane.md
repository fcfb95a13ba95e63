# Many groups at one site

## Problem

With a few hundred idle groups, one `group list` replaced coordinators and dropped copies. Creating 1,000 groups, four at a time,
did not finish in 130 s: both recovery appliances ran at 85% of a core, and a profile of one showed mostly TLS handshakes.

Each status confirms its coordinator with a read of etcd, and each concurrent etcd request opened a connection on the event loop.
An appliance that stalled lost its groups, and the other claimed all of them at once, with as many connections. The simulation
has no TLS and at most two groups, so it could not see this.

## Changes

They were measured only together.

| Change | Cost that it removes |
|---|---|
| Concurrent reads of a prefix share one request that begins after their calls | A connection per status |
| At most 8 concurrent transactions | A connection per group in an election |
| An appliance looks for the site's next placement change at most twice a second | Every group modelled every other group every 5 s |
| The interval between updates of the copies grows with their number | Every etcd change woke every copy within 5 ms |
| A listing starts 8 statuses per millisecond instead of 1 | 1 s of pauses at 1,000 groups |

## Result

One local cluster on tmpfs: 1,000 groups of one volume, 4 hosts, 2 appliances per site, a 40 ms link. The 32-vCPU machine was
shared with builds, at a load average of 54. Three calls of each kind.

| | Seconds | Slowest synchronous write meanwhile, s |
|---|---|---|
| No request (one sample) | | 0.25 |
| `tidemark group list`, both sites | 1.51, 1.47, 1.21 | 0.28, 0.31, 0.31 |
| `/metrics`, recovery site | 1.00, 0.77, 1.54 | 0.51, 0.29, 0.34 |
| `/metrics`, source site | 0.95, 0.99, 0.88 | 0.21, 0.29, 0.19 |

No coordinator stopped, no copy was dropped and no status was unknown. The target of 1 s is missed. Creating the groups took 84 s.
After the source site was killed, `failover --all` had finished 741 groups when it was interrupted after 70 s.

## The cost of idle groups

The listing itself was not the limit. Idle groups already took 0.8 of a core on each recovery appliance and 0.4 on each source
appliance, so it got what was left of the event loops. The shares are from `perf` before the changes, which were timed only together.

| Cost | Share of recovery, source CPU | Change |
|---|---|---|
| Key lookups in the mirror's ordered map | 27%, 40% | A hash index. Lookups are now 10% and 16%, mostly cache misses. |
| Every etcd change woke six tasks of every source coordinator | 0, 35% | A change signal per group |
| The directory's version was computed from all groups after every etcd change | 3%, 24% | It is cached. |
| Each report of a group's copies scanned all copies | 6%, 0 | An index by group |

| `bench/run many-groups`, five calls | Before, on 32 vCPUs | After, on 7 of them |
|---|---|---|
| `group list` | 0.99 to 1.55 s | 0.61 to 0.82 s |
| `/metrics`, recovery and source site | 0.82 to 1.21 s, 0.60 to 0.79 s | 0.41 to 0.61 s, 0.45 to 0.53 s |

The load average from other work was 37 to 57. At 67, `group list` took 0.75 to 1.02 s after the changes. A source appliance now uses
0.14 of a core. A recovery appliance still uses 0.7 to 0.8, spread over watermarks, reports and the maintenance of 1,000 copies.

That leaves no margin. Two later runs, with the same shape of profile, took 1.7 to 2.2 s (7 cores, load average 48) and 1.0 to 1.4 s (all
cores, 30). The next steps are fewer watermarks for idle groups, and waking a copy only for changes of its own keys.

On an idle machine at 246314c, with 7 cores, five listings took 0.61 to 0.84 s. Creating the groups took 51 s. Two further runs
gave no figures, because a 100 s limit around the benchmark ended them.
