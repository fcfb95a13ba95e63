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

## The last second of a synchronous stream

The final point takes each stream to the end of its session. If one stream's disks go back, the others' tails can depend on a
write that it has lost. The checkpoint is up to 1 s old and the coordinator's summary dies with it, so a smaller loss looked
like a host that had stopped writing.

The logs alone cannot decide this. "A's write was granted and still in transit, and B's later write was acknowledged" and
"A's write was acknowledged and lost, and B's write depends on it" leave the same bytes on every disk, and the first happens
in every crash under load. The dependency passes through the application, which Tidemark does not see.

| Option | Why not |
|---|---|
| Each batch carries the GSN below which all hosts' writes are known to be committed | That knowledge travels slower than the application's dependency, so the last writes stay undecided. |
| Report each commit to the sequencer before acknowledging it, and put every stream's position in grants and batches | Exact, but it adds a local round trip to each write and a vector of up to 1,024 entries to each batch. |
| Acknowledge only when every earlier GSN of the group is committed | One silent host would stop all the others. |
| Checkpoint before each acknowledgement | etcd on the write path. |
| Drop the tails after every restart from disk | Loses acknowledged writes in a plain power failure. |
| Refuse a failover whose tails may depend on a restarted stream, until the operator vouches for the disks | Written, and dropped before it ran: a power failure of both sites is what the product is for, and must need no decision. |
| **A witness of the committed position in memory that outlives the process** | Chosen. It costs one 40-byte store per commit. |

The witness is a `VolatileFile`. It is outside the data directory, because a file-level copy of that directory would take the
witness back with it. It gives positive evidence only, so it adds no refusal to any fault that loses nothing. What remains
needs every in-sync disk to lose synced writes, all of them newer than the checkpoint, and the primary's machine to restart;
docs/internals/copies.md states that as an assumption about disks.

Without the witness, `stale_sync_tail` failed in 22 of 40 seeds (before random faults were added to it).

Version 0.5.0 closes that remainder with a checkpoint before each acknowledgement, at a rate that is bounded for the whole site:
[the bug's entry](bugs/old_disks_lose_last_synchronous_writes.md) has the options and the cost. The witness still covers the time in which
etcd is unavailable.

That witness has since been renamed to the commit marker. [Witnesses on other appliances](commit-witness.md) have replaced most of those checkpoints.
