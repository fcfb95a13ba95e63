# Addressable cuts, derived pins and the failover planner

## Problem

A bookmark named one GSN. The acknowledged writes after the newest offered point have a different GSN per stream, so a failover
that abandoned them first spent a generation on offering them ([holds](holds.md)). Its intent had 16 fields and no phase, its
decisions ran between RPCs, and only the simulation could test them. Two modules pinned the newest point without the stopped
hosts, with [a quadratic size](bugs/large_group_failover_exceeds_etcd_limit.md).

## The address of a final cut

| Option | Outcome |
|---|---|
| Only the bookmark's name; its `point` is the offered point below the cut | Not built. The client replaces `--at` with the resolved point before it asks, the dashboard selects by point, and scripts may too. All would silently lose the writes. |
| A single-point range in `point list` | Not built. `latest`, thinning, time resolution and `point writes` would each need a case for it. |
| Index 0 of the fencing generation, resolved through the bookmark (kept) | No sequencer grants it, and it sorts between the two histories. Code that assumes that a bookmark lies in a range needs a case for it: the command plans, the provisional flag and the archive each missed it at first. |

A generation has one address. So a failover holds one final cut, and the hold of an unserved newer cut has only its offered part, as before.

The cut's pin records which hosts have lost it. So the pin outlasts the hold until trimming passes it, which costs nothing.
A bookmark of an offered point stores no stream list: that would add 8 KiB to each of 1,000 bookmarks of the largest group.

## The size of the retention record

| Option | Outcome |
|---|---|
| Bound the newer points to 64 (kept) | It makes the record linear. Alone it is not enough: each of some 400 pins can list every host. |
| A host table, with a bitmap per pin | Not built. It leaves the overrides and `lost_gsns`, which the copies read, and a pin would be valid only beside its table. |
| Compress values of 32 KiB or more below the mirror (kept) | No reader changes, and it also covers the specification. Memory is as before. |

`record_size_test.cpp`, with 1,024 hosts that have random 64-character names:

| Record | Bytes | Stored bytes |
|---|---|---|
| Trimming has passed every host's newest point | 251,185 | 58,289 |
| 400 kept points that every stream has lost | 29,798,208 | 57,667 |
| 64 different final cuts | 1,829,623 | 510,034 |

So a final cut of that group takes 8 KB, and about 190 that are held at once would still exceed the request limit. Each needs its own failover.

With more than 64 distinct stops, `--exclude-host` after trimming can serve a point that is older by the shortest intervals between them.

## What was not removed

The review expected most of `journal_tails`, `exclusion_holds` and `resync_holds` to go. They stay, for these reasons:

| Module | Why no cut replaces it |
|---|---|
| `journal_tails` | It keeps writes that no consistent cut has: asynchronous ones beside a refused volume, and synchronous ones after another stream has lost its own. A bookmark of them would break P2. |
| `exclusion_holds` | A failover must not wait for an excluded host's copies, so those holds are deferred whatever their form. |
| `resync_holds` | It creates bookmarks, which operators list and delete. A derived pin would return after the deletion. |

Workflows still set the pins of their own cuts. Deriving those too would store each cut twice, because a restart marks the pin.

## Upgrade

The 0.5.0 executable ran a synchronous `failover --at` with writes after the newest point, and was killed after each of the
first four changes of the specification: fenced, offering the undo point, fenced again, and resolved. In one run of each, this build served the
target, held every abandoned write, and failed back. `scripts/check-faults upgrade` repeats the first state.
