# Two directions as one group

Reverse replication runs as a second group with the same name, in a second set of processes. Operators must see one group.

## One etcd for both directions

The first plan was a second top-level key prefix with its own watch. Reading `ControlMirror` ruled it out: a mirror waits until its watch has
reached the store's revision, and every write of the other direction would have looked like a stalled watch and caused a reload after 500 ms.
So the reverse keys are below `reverse/` inside the existing prefix, and `DirectionStore` reports the other direction's changes as
revisions without entries. The cost is that each process receives both directions' watch events.

## The direction is in the certificate

The two directions have equal group and volume names, and their ports differ by one. A mistyped address would let a source coordinator write
coverage into the other direction's streams. A field in the connection's preamble would catch that too, but a splitter could choose it freely.

## Where commands are routed

| Option | Why not |
|---|---|
| Only in the client | The dashboard and API users would need the same logic again. |
| Only in the appliances | While the link is cut, an appliance cannot learn that the other site has taken over. The client reaches both. |
| Cache the direction | A stale entry sends a command to the wrong direction exactly after a disaster. |

One router, written against a function that runs an operation in one direction, serves both. It first reads `direction.list` from all four
namespaces, and the highest pair epoch wins. That needs no coordinator. The next activation is always committed at the site of the active
journal, so once that site has answered, the other gets only 300 ms more.

A client configuration from before the reverse direction would address only the forward group. Such a client says so in a header, is
refused before anything runs, and then routes through the forward processes.

## Roles and locations

About 90 messages name "the source site" or "the recovery site" as roles. Passing a direction to each was rejected: every later message
could forget it. The API exchanges the two words in the reverse direction's results instead. Logs still name roles.

## One history

The lists are merged, and a WHEN is resolved in the active direction first. `point writes` walks the merged ranges, because each direction
takes the other's time for a gap with unlisted changes. Copying the history across at a switchover would cost link traffic for data that
is already stored.
