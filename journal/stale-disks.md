# Recovery disks that go back in time

## Problem

If the disks of all members are replaced by older copies, a pin can name a GSN that the log no longer holds. A read at that
GSN returns the older image without an error. 0.1.0 had three partial defences: a checkpoint after each new pin, a check
of the coverage ranges for test images, and a comparison of summaries in the coordinator. Review found two windows: the
target of a failover or rollback in progress, and a pin whose gap had been trimmed. Designing the fix found a third: a
failed-over stream extended its coverage range over the lost points.

On the old code, the new scenarios failed in 14 of 17 seeds (`stale_pin`), 16 of 27 (`stale_failover`) and 17 of 17
(`stale_rollback`). Many of those are not wrong bytes but the defences' own damage: the checkpoint erased the whole history
because one pin was lost, and an interrupted workflow never ended.

## Options

| Option | Why not |
|---|---|
| Commit a required position per stream with each pin | The coordinator can commit from a summary that predates the restart, and a guard on every copy set exceeds etcd's transaction size. A position is also not unique: the failover writer reused epochs after going back. |
| Never trim a coverage range that contains a pin | Final cuts and failback cuts are not in any range. |
| Record lost intervals | A failback reads at the end of a generation, which can fall into one, and would be refused forever. |
| **Record each restart's highest GSN in the copy set** | Chosen. |

A restart is the only moment at which a disk can go back, and it already commits to etcd. Every pin above the recorded GSN is
lost until the coordinator has adopted the restart, because it ignores later summaries until then. No timing is involved. The
cost is one more etcd transaction per restart of a whole stream, and nothing per pin; the three old defences were deleted.

The same record makes it safe to continue from any older copy, so a stream whose in-sync copies are all lost is salvaged
from a copy outside the set, where 0.1.0 erased that copy.
If the group's trim point has passed such copies, they suspend trimming until their newest common point is pinned; otherwise
they would apply their logs up to different GSNs, and no consistent image would remain.

## What went wrong

- **Adoption first forgot the stream's summary**, as the old truncation check had. That had been rare and now happened at every
  restart, so a command that had already waited for the summaries was told that an offered point was not. About 1 seed in 600
  failed. Adoption now clips the summary and the next report replaces it.
- **The proxy of a stopped host waited forever** for a lost predecessor. Only the splitter had a check for that.
