# Keeping copies while the site is overloaded

## Problem

On [guests that were short of CPU](large-site.md), 55 to 100 groups lost a copy as slow, and the removed copies joined at the head 1,489 times in 150 s.

The simulation had no cost for CPU. Its scheduler now has a CPU time per event, and a queue per process. That showed two causes, and a system test a third:

1. Every verdict compares two appliances at one moment. Under a varying shortage, some appliance is always five times slower than another.
2. A removed copy had to follow the committed log for 10 s, but a catch-up of 0.5 s began a new suffix, a new backfill and those 10 s again.
3. While a stream is in a gap, trimming stays within a few batches of the head. It passed such a copy every time, so that never joined.

## Options

| Option | Decision |
|---|---|
| Delete the verdicts | Not tried. Five scenarios require a lag under 3 s beside one slow disk or link, which needs a removal. |
| Higher ratios | [Failed earlier](bugs/overload_removes_healthy_copies.md). |
| A budget of removals in etcd | Not built. It still spends its first removal on a healthy appliance. |
| **One state of the site, from the pings, that suspends every verdict** | Chosen. An appliance counts toward it if its timers are late, or if it was found slow. The second covers causes that no timer shows. |
| Hold trimming back for a copy that follows the log | Not built. A slow copy would then take part of the journal's size bound. |
| **A repeated suffix waits for the admission delay without a session, and then joins at once** | Chosen. Commits wait for it, so trimming cannot pass it, and a lag within 10 s removes it again. |

## Measurements

| Scenario | Seeds that passed before | After |
|---|---|---|
| `overloaded_cpus`: every appliance needs 150 to 500% of its CPU | 0 of 6 | 8 of 8 |
| `overloaded_single_cpu`: one needs 300 to 1,200% | 3 of 6 | 8 of 8 |
| `unevenly_overloaded_site`: the slow disk changes every 6 s | 0 of 4 | 8 of 8 |

With 80 to 200% and 150 to 300%, the first two passed 4 of 4 before the change too.

The first version passed 6 of 8 seeds of `overloaded_cpus`. In one, a ping timed out 2 s after the overload began, so the timeout now rises at once. In the other, a backup
replaced its primary, so a backup that knows of the overload now ignores its primary's verdict.

The threshold of 5 ms was not calibrated on separate machines.
