# Fencing NBD connections

## Problem

In 0.3.0 a write of a closed connection could overwrite an acknowledged write of the next connection. On production it
waited behind the connection's memory limit; at the recovery site its appliance retried it. A write that was retried in a
new view was applied twice. A mount that was idle across a splitter restart was not counted as a client, and wrote its
cached metadata over a rollback.

## Why the checks missed it

- Simulated clients lost a connection only when its daemon died, which also ended its requests. None closed a connection
  with requests in flight, and the simulation has no NBD server with unread input.
- The history allowed an unanswered write to take effect at any later time, and checked each read alone, so W1, W2, W1 passed.
- The write token stopped only the messages of a dead appliance. A live one fetched the new token and repeated the write,
  and the test covered only the dead one.
- No test client kept a cache across connections. The test for old disks used an image without writes. Block status was
  compared with the server's own reads, never through QEMU's rounding to sectors.

## Options

These were compared by argument; only the chosen ones were built.

| Option | Verdict |
|---|---|
| A new connection revokes all others | Breaks multi-connection clients, and `nbdinfo` would stop a database. |
| Discard a closed connection's writes | NBD requires the requests before a disconnect request to be handled, and an admitted write cannot be recalled. |
| Never retry a write in another view | Needs no replicated state, but each change of primary would fail clients that do not reconnect. |
| Connections in etcd | Attaching would need a quorum, and the applied writes are too frequent for etcd. |
| Request identifiers in journal records | Changes the stored format, and does not cover overlays. |
| **A table in memory, sent with the replication messages** | Chosen. It adds no message per write. It lists the permitted connections, so its loss revokes them. |

The primary assigns the connection identifier. If the appliance chose it, a delayed duplicate of the registration would
undo a revocation. The first version left the unused entry of a repeated registration in the table, so a closed connection
waited for its own drain (`reconnecting_clients`, 1 of 400 seeds). A connection's fence now removes its duplicates.

For idle clients, a delay after each restart does not work: QEMU reconnects at its next request, however late. A stored
count does not either: any `nbdinfo` would decrement it, and a client that exits while the splitter is down never would.
The splitter therefore stores each client's process identity, and counts it while that process exists.

A failback cannot wait for clients in the same way, since a lost site always has interrupted ones. On the wire, a program that
reconnects with its cache is identical to one that opens the volume afresh, so the splitter must treat both alike.

| Option | Verdict |
|---|---|
| Refuse QEMU and nbdkit by process name | The first version. Any other reconnecting program could write stale data. So could nbdkit's `retry` filter, because disconnecting after the error cleared its entry. |
| Refuse a process that still holds its old socket, or that tried to connect during the restore | Misses a client that closed the socket and reconnects at its next request, as QEMU does after `reconnect-delay`. |
| Admit writes once the client has read every block that the restore changed | Keeps more scripts working, but a backup with direct I/O through an idle stale mount would admit that mount. |
| Fail every request of every such process | Also breaks scripts that only verify the volume after a failback. |
| **Every such process is read-only, except on connections that give the new generation** | Chosen. By itself it broke drill scripts that hold a connection through the site loss and then run the failback. So the command sends the identities of its ancestors, which are exempt. A virtual machine or a daemon is never one. |

Three siblings were fixed with it. A client that disconnects after a failover has refused its write is remembered, since that is how
`retry` begins a reconnection. A client beyond the eight stored identities was admitted once an entry became free. And all TCP clients
of one address share an entry, which any writer among them cleared; now only the operator's flush-only connection does.

## What remains

- Over TCP the end of a stream queues behind unsent data. A connection with unread input counts as open once a reply has
  drawn no reset for 250 ms. A close that a partition hides is undetectable; the `attachment` parameter covers both.
- Image writes of the last second are not detected as lost if every machine reboots and every disk goes back, which is
  outside the fault model.
