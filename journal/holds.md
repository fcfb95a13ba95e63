# Holding what a workflow abandons

## Problem

In 0.3.0 only a rollback kept a point of what it replaced, with code of its own.

| Command | What was lost |
|---|---|
| `failover --at`, repeated or in synchronous mode | The writes acknowledged after the newest offered point at once, and that point at the next trim |
| `failover --exclude-host` | The host's last image, because the pin of the newest point moved on to the new generation |
| `verify`, `volume accept --keep production` | The copies' blocks, even if production was the damaged side |
| The 16th rollback | An operator's bookmark whose name began with `before-rollback-` |
| `volume remove` | The volume, at the points that were offered only without a silent host |

## Why the checks missed it

They compared what a workflow served with the clients' history. None asked whether the replaced content could still be read.
The simulation disconnected its clients before it repeated a failover, and never excluded a host in a run that removed a
volume. The test of `verify` assumed that production was right.

## Decision

Every workflow calls `hold_point`, in or before the transaction that lets it overwrite. A hold is a bookmark, so operators list,
open and delete it with the commands that they know. The record has a cause, so eviction does not depend on names.

Acknowledged writes after the newest point form a cut with a different GSN per stream, which is no point.

| Option | Outcome |
|---|---|
| Refuse `failover --at` while clients are connected | Not built. It does nothing for a synchronous source site that has died. |
| Bookmarks and images of a cut | Rejected then, on the guess that every consumer of a point would need a second form. [Built later](addressable-cuts.md). |
| Extend each fenced stream's watermark | Not built. Streams can end in different terms, and a sync session can end before its log. |
| Begin one generation at the final cut, and serve the target in the next (until 0.5.0) | It reuses the failover's own steps, and costs one more round of fences and revert records, only when such writes exist. |

`verify` could have become read-only, with a `--repair` option. That would leave new points wrong by default after a write that
bypassed the splitter, and break scripts. It repairs as before, after the hold.

## Writes that no generation can offer

A generation needs every stream of the cut to be available, and stops production. So it does nothing for an excluded host whose copy
is down, or for `volume accept` in a synchronous group.

| Option | Outcome |
|---|---|
| A generation for the returning streams alone | Not built. A new generation fences the volumes that are being served. |
| Suspend the trimming of excluded streams | Not built. It keeps the writes, but no command reads them, and the resync after the failback ends it. |
| A salvage image without overlays, at each stream's last consistent GSN (kept) | Image records already have a cut, and trimming already keeps that GSN readable. So the image can be made whenever the stream is fenced. |

With one stream per host, only 3 of 100 seeds of `excluded_tail` had such writes, because a batch usually carries the watermark of its
own records. They are common when a host's other stream stops first, so the scenario uses two.

## A second failover that excludes the silent host

It resolved `latest` among the first failover's points, so it only took volumes away. Always changing to the newer point would abandon
what clients have written since, and refusing would break the exclusion of a host whose copies are lost. So it changes only while no
client has written and no failover had `--at`. Otherwise it names the command.

## Wrong guesses

- A host's own newest point was held whenever it was later than the group's. Idle watermarks differ by a few indexes, so most
  such bookmarks had the same content and needed `--exclude-host` to open. One is now held only if the host has a later write.
- The point before a repair can hold blocks that the only copy has lost. It is held all the same, for its other blocks.
- The failover's transaction was assumed to know the excluded host's newest point. A coordinator that starts while that host's
  copies are down does not, so it held nothing, or an old pinned point, and trimming removed the image after the copies returned.
  Three of the first 23,000 seeds of a sweep found it. The failover must not wait for those copies, so it now marks the exclusion
  with `is_hold_deferred`. The trimmer, which already waits for every summary, adds the holds before it trims again.
