# Who may use the last free space of a recovery disk

## Problem

A disk had two thresholds. Writes stopped at the reserve, and everything else shared the rest, down to one threshold at which watermarks, trimming and a failover's later batches all stopped.
Three hangs followed: [watermarks](bugs/watermarks_exhaust_the_reserve.md), [failover](bugs/failover_needs_free_space.md) and [rollback](bugs/rollback_hangs_on_a_full_disk.md).

## Design

Each batch has a `SpaceClass`, which the primary and its backups derive from the batch alone and from the group's restore. `DiskMonitor` turns the free space into the first class that is accepted.
The table is in `docs/internals/copies.md`. What the reserve file frees is subtracted from the free space, so only its intended user can take it. Before, freeing it let watermarks resume.

A use that is unbounded in time never gets reserved space. So a failover had to become a fixed number of batches: on a full disk it waits for each stream's first watermark, and not for a common point.

## Options

Only the chosen design was built.

| Option | Why not |
|---|---|
| Refuse all watermarks on a full disk | An idle stream on full disks would stop the points of the others at once, and a rollback could capture no undo point. |
| Accept a failed-over writer's watermarks for its first minute | A stream whose primary returns later would never get a common point, and each change of primary would restart the minute. |
| Refuse every rollback on a full disk | The overwrite that needs the rollback is what fills the disk. Without a backlog it needs one revert record per stream. |
| Let a rollback's backlog use the reserve | It is as large as the hosts' buffers and spills. |
| Drop the backlog for `--discard-unreplicated` on the hosts | It would let that rollback finish too, but changes the hosts' restore protocol. The refusal loses nothing. |
| Free the half for trimming only when a trim is due | Merges and released pins free space too, and a missed reason would be another hang. |

A first version also refused an asynchronous `rollback --volume`. The test on the previous release showed that it finishes on full disks, since its resync follows the command.

## Costs

- Idle streams stop their points when a quarter of the reserve is used, instead of almost all of it.
- The reserve file grows with the copies: 2 MiB up to 32, and 58 MiB for 900.
- The watermarks that precede the revert of a rollback may use the reserve file, except for what a failover needs and one step of 256 KiB.
