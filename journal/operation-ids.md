# Repeating admin operations

**Problem.** `bookmark create` failed with "the operation was interrupted" when its coordinator changed under CPU overload,
and with "the outcome is unknown" when the appliance that received it was killed. A script cannot simply run it again: the
name may exist by then, and a second `rollback` would discard the writes since the first.

| Option | Result |
|---|---|
| Repeat on `unavailable`, without an id | Not built. It leaks images, fails on its own bookmark and can repeat a rollback. |
| The receiving appliance chooses an id and routes again | It survives a coordinator change, but not the loss of the receiver, which with two appliances per site is the coordinator half of the time. |
| The client chooses the id | Kept. The appliance still chooses one for HTTP callers that send none. |

A client that moves on makes a new hazard: a suspended receiver resumes, sees the coordinator change and routes its attempt
again, after the operator's later commands. Remembering only the last id would run it again, so workflows and mode changes
keep the last 16 ids and refuse a superseded one. Two attempts can also run on one coordinator at once, so bookmarks and
images check the id inside their transaction.

Commands without an id, such as `image close`, still report an unknown outcome.

## Late commands

**Problem.** The simulation found a `group pause` that failed with an unknown outcome, and paused the group after a later
`resume` had succeeded. The request had been in the network. An id does not help, because no coordinator has seen it. Every
command had this shape, and `set-mode async` had a second one: while it waited for the hosts, a `set-mode sync` succeeded
without changing the mode revision, so the first still committed.

| Option | Result |
|---|---|
| A deadline in the request | Not built: it depends on clocks. |
| Each command fences the earlier ones when it starts | Not built: concurrent commands abort each other without progress. |
| Compare the specification's revision | Not built: placement and restore rounds change it, and could starve a failover. |
| The caller reads the etcd revision first, and a command fails if another has committed above it | Kept. A caller that still waits repeats the command, and one that has given up does not. It costs one round trip. |

A command writes `commands/GROUP` even if it changes nothing else; the `resume` above was such a one. `bookmark create` checks
that key without writing it, so that concurrent creations do not conflict. Appliance commands and `bookmark delete` compare
their own record, and `group create` the tombstones. The scenario `late_command` has ten pairs.

**Not covered.** An HTTP caller without the header, such as the dashboard, is protected only from 2 s after its appliance has
received the request. A revision from before the source etcd was replaced can exceed those of the new one.

## Other findings of the contract tests

| Finding | Fix |
|---|---|
| `image open` just after an appliance was suspended returned that appliance's URI, and libnbd waited until it resumed | The coordinator pings the primaries first. |
| A source coordinator that started with the link down showed `resync_bytes_total` 0 and no `latest_point` | It keeps the last report's counters in etcd. |
| A successor of a suspended recovery coordinator showed no `sequencer` until the source's 3 s call expired | The call ends when the directory names another coordinator. |
| An older copy of the whole source etcd turned a synchronous group asynchronous | A host's newer synchronous mode wins at its attach. |
| A group that was created again at an emptied recovery site never replicated | The source site drops the group of the same name with another id. |
| The same still failed once: the new etcd had reached the old one's revision, so the source site took its directory as unchanged | The directory version includes a sum of random ids. |
| 64 MiB of patterned writes did not overflow a 4 MiB buffer | A compressed batch is charged at least half of its size. |

**Two cores.** Gaps and elections without a fault were expected, and did not appear: 3 hosts, six Python writers at 7 MB/s
in total, and a loop of bookmark, image, status and verify, all under `taskset` on two cores of a shared machine, for 40 s,
twice. The slowest write took 44 ms, against a `grant_timeout` of 70 ms.

## One command log

By 0.3.0, six records ordered or deduplicated commands, each added for one failure.

| Record | Now |
|---|---|
| The revision of the empty key `commands/GROUP` | `barrier_revision` in the value of that key. An empty value means what it meant. |
| The last 16 ids of workflows, and of mode changes | `command_ids`. The intent keeps only the id of the command that owns it. |
| The last 256 ids of creations, and an id in each bookmark | `command_ids` |
| A marker key that every transaction of a coordinator rewrote | `transaction_id`. Each transaction now rewrites the log, which has at most 2 KiB. |
| Each appliance's last 64 forwarded requests, with their results | Deleted. Every command has an id, so a duplicate finds itself in the log and reports an unknown outcome. |

Deletions of a group, an image or an appliance are in no log; a duplicate of one finds nothing to delete. The ids that 0.3.0 stored
are not migrated, so an `operation_id` must not be sent again across the upgrade.

The cache of requests had hidden one fault: a failover cancelled the running workflow before it checked for an earlier attempt
of itself, so a concurrent attempt could cancel its own execution. The check now runs under the same lock as the cancellation.
