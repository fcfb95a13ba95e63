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

**Not covered.** A late attempt can create a bookmark or image again after it was deleted. Commands without an id, such as
`image close`, still report an unknown outcome.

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
