# Trimming past a rollback

## Problem

A layer had no reverts. A trim that passed one stored the difference between the images around it, so it needed the rollback's
changed bytes plus 1 GiB of free space, in one step. On a disk without that, trimming stopped, the log grew, and lowering
`journal_size` freed nothing. The overwrite that makes an operator roll back is also what fills the disk.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Copy in steps, and free the undone data after each | The undo bookmark pins the undone data, so nothing is freed. |
| New entries that refer to the old records | An 8 KiB overwrite inside a 64 KiB record of the initial copy needs a copy anyway, and files would belong to two layers. |
| Select versions over a tree of histories | Exact, but it replaces the selector, the size of pins and the argument for repairs. |
| **Keep the list of reverts, and derive from it and the pins which GSN intervals no image has** | |

The linear selection of versions is a superset of what is needed, provided that a revert's target stays pinned while any pin lies
between the two. So the selector is unchanged, and scans only skip the abandoned intervals.

`TrimsPastARollbackThatIsFarLargerThanTheAvailableSpace` rolls back 8 MiB with 1 MiB free, with and without the undo pin.

## Costs

- The manifest keeps 32 bytes per rollback or failover for good. A list that forgets a revert once its records are merged away
  was rejected: the receiver of a snapshot can still have those records.
- A journal that was converted from 0.3.0 has the changes of its older reverts copied. It is no base for a rebuild from one that
  lists those reverts, which the snapshot cursor detects by their count.
