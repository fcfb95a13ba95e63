# When appends wait for a copy's trimming

## Problem

The log limit counted the slowest copy's *backlog*, the log at or below the trim point, and the limits of a group share one budget.
At full size, one disk that was 95% busy stalled all eight appliances, and the large site never caught up at 240,000 writes/s. The machines mostly waited.

## First design (replaced)

A backlog stopped counting once it was 5 s old, if the disk had room. That ended [the hang](bugs/hung_reads_stop_the_group.md), but not the waiting: most trims take under 5 s, and kept points fill a disk until it has no such room.

## Design

The log limit counts only the log above the trim point. Each copy turns its backlog into a rate limit for its own stream, in `TrimBacklog`; `docs/internals/control-plane.md` has the rules.
That replaced the deferred bytes, the backups' share of the log limit, the barrier every 2 ms, and the polling loop of child streams.

## Measurements

`tidemark-trimming-bench`, in simulated time, one seed each, so differences of a few seconds mean little. "Before" is the same tree without this change.
The defaults are 16 hosts, 4 appliances, 3.2 MB/s and disks of 7 MB/s. A burst is 2.5 times the rate for 20 s, a cut lasts 40 s, and a stall or kill 30 s.

| Case | Before | After |
|---|---|---|
| 128 small groups, syncs of 10 ms, 20 MB/s: lag p99, RPCs/s | 29 s and rising; 6,741 | 0.57 s; 4,286 |
| The same at 10 MB/s | 0.57 s; 3,854 | 0.60 s; 3,805 |
| Stall at 6.4 MB/s, 400 MB disks: catch-up, RPCs/s (2,565 before the fault) | 50 s; 7,239 | 0 s; 2,233 |
| Kill at that rate | 37 s; 6,285 | 4 s; 2,276 |
| Burst, 240 MB disks | 8 s; 6,023 | 4 s; 2,383 |
| Cut, 240 MB disks | 33 s; 4,268 | **36 s**; 2,382 |
| Cut, 400 MB disks | 16 s; 2,957 | 16 s; 2,603 |
| No fault, at 6, 7, 8 and 9 MB/s: lag p99, s | 0.39, 3.3, 3.0, 6.3 | 0.44, 1.6, 1.7, 6.0 |
| Real processes, `bench/run small-journals`, three alternating runs: lag p99, ms | 110, 111, 113 | 114, 117, 114 |

The last row's default rate is below the earlier limit, so it shows only that the change costs little there. The appends alone would need about 12 s after the cut.

Each variant differs from "After" in one respect:

| Variant | Burst, 240 MB | Cut, 240 MB | Cut, 400 MB | Verdict |
|---|---|---|---|---|
| After | 4 s | 36 s | 16 s | |
| The backlog gets no free space | 5 s | 31 s | 16 s | It leaves compaction more room, but a copy with slow reads would slow its group at once. |
| A quarter of the free space, not half | 4 s | 32 s | 16 s | Within the noise |
| An urgent backlog does not end the idle pause | 4 s | 36 s | 16 s | Identical, also with 128 groups at 10 MB/s. The pause is long only with many copies, and a backlog is urgent only on a short disk; that combination was not measured. |
| No send horizon | 4 s | 36 s | 16 s | Identical, so it idled nothing in these cases. |
| No log limit at all | 4 s | 36 s | 15 s | It would remove `LogBudget`, but also the bound on `journal_bytes`, and gains nothing. |

The polling was not removed by itself. It accounts for the RPCs in the first table.

## Wrong guesses

- **Half of the recent rate of trimming may always be appended.** When trimming then paused for thinning, that average filled a small disk in 5 of 25 seeds of `thinning_burst`. It now counts only trims beyond the allowance.
- **Slowing a stream slows its backlog.** The other streams keep moving the trim point, so the backlog grows for a whole turnover. At full size, six hosts got 20% of their rate while 34 had no lag.
  Subtracting the shrinking of the retained log lowered the lag, 110 s after a burst on overloaded disks, from 97 to 60 s. With a normal backlog of 1/4 to 3/8 of the share instead of 1/3, it was 51 s. The first design, before the journal's steps became cheaper too, had 69 s.
- **The space reserved for the log's growth starves compaction.** With 1/16 of the share reserved instead of 1/4, that lag was 47 s. Those disks do not sustain the load even without the burst.

## Writes to etcd

Each trim rewrites its group's pins. With 128 small groups that was 33 kB/s. Multiplying the preferred interval between trims by the pacing factor gives 26 kB/s, and is in use.
Compressing values from 1 KiB instead of 32 KiB gives 21 kB/s, and both 18 kB/s. Earlier releases read such values, but the change was not tested enough to keep. A separate key for the pins would change the format.

## What stands in the way

On disks that are about 90% full, compaction copies one to two bytes per appended byte, and the disks are saturated. Deferring it helps only as long as free space lasts. [short-disks.md](short-disks.md) has what followed.
At the large site, one hot stream's maintenance starved on a saturated disk, with a lag of 82 s. That run lacked the subtraction above, which has not run at full size.

The subtraction does not end the [simulated stall of many small journals](maintenance-cost.md) on a short disk: the lag is 41 s at second 110, against 36 s before this design.
The probable cause is that the room reserved for the logs' growth leaves no spare space, so each step trims one segment and then waits for a merge.
Giving an urgent copy its backlog as spare space lowered that lag to 19 s, but filled 168 of 170 MB, so it was not kept.

## Costs

- A group's `journal_bytes` no longer shows the backlog. Under overload, backlogs take up to half of an appliance's spare space beyond 1.25 times `journal_size`.
- A stream waits up to 20 s for a copy that is both stalled and short of space.
- During a rolling upgrade, a new primary ignores the backlog of a backup of 0.6.0, which then leaves its set if its disk fills.
- One uncached read of 4 KiB per appliance every 2 s finds a disk whose reads hang.
