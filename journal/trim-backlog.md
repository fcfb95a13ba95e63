# When appends wait for a copy's trimming

## Problem

The log limit counts the slowest copy's *backlog*, the log at or below the trim point, and the limits of a group share one budget. The 2 s escape was off while any copy had a backlog.
So a copy that appended but did not trim [stopped the whole group](bugs/hung_reads_stop_the_group.md), and a slow one set its speed.

## Design

Each copy decides alone, in `TrimBacklog`, how much of its backlog counts. The rest is *deferred*: it takes the appliance's free space. No message changes, since a backup already reports its backlog.

| State of the backlog | Counts |
|---|---|
| Trimmed within 5 s | All of it, so the bound of 25% holds as before |
| Overdue, and the disk has the room that an archive hold needs | None |
| Overdue without that room, and steps complete | Only its growth, so appends run at the rate of trimming and the disk does not fill |
| Trimming fails, the disk has failed, or no step has completed for 20 s | None. The disk fills, and the copy leaves its set. |

Deferred bytes stay deferred until they are trimmed. Counting them again would stop the group for that whole time. A stall also ends the wait for thinning.
Separately, the disk probe reads its block, so an appliance whose reads hang becomes unfit, loses its primaries and is replaced.

The simulation's `disk_liveness` found a second uncounted pin: the suffix of a rebuild on a short disk waited for thinning, although the coordinator does not see its history. A suffix no longer waits.

## Options

Only the chosen design was built.

| Option | Why not |
|---|---|
| Suspend all limits when no bytes are released for 2 s | A slow disk releases some, and still sets the group's speed. Healthy copies would lose their bound. One trim of a large journal takes longer. |
| Only the read probe | It misses a hung region of the disk, slow reads, and every other reason for which one copy does not trim. |
| Remove a copy with an overdue backlog from its set | Under overload every copy is overdue, and rebuilds would add load. Its appends are still durable. |
| Never count the backlog | It gives up the documented bound for every group, and needs a gradual throttle by free space first. |

## For later work on speed

The last option is this design with `kOverdueDelay` at zero and a gradual `has_room`, both inside `TrimBacklog`. `CopyMaintenance::measure_log` samples on demand and starts no timer.
A `wait_for_room` that waits on a signal must therefore also wake when a backlog becomes overdue or stalled, and a backup must then report. Trimming first changes only when `record_progress` is called.

## Costs

- A copy whose trimming is over 5 s behind can exceed 1.25 times `journal_size`, up to its disk's spare room.
- A copy that trims within 5 s still limits its group, to about a third of `journal_size` per trim. With 3 s per read and a journal of 1 MiB, that was 22% of the normal rate in the simulation.
- A group waits up to 5 s for a sick copy, or 20 s if that disk is also short of space.
- A disk that is both short of space and slow still sets its group's speed. That cannot be told from overload.
- One uncached read of 4 KiB per appliance every 2 s.
