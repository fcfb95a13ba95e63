# Streams, batches and the execution model

## The unit of replication

The starting design gave each volume its own log positions, watermarks, in-sync set and copies. With 600 volumes that is
600 in-sync records in etcd (a transaction holds 128 operations), 75 view changes per failed appliance and role, and a
watermark list in every message.

A **stream** groups one host's volumes instead. A host fails, attaches and is excluded as a whole, so nothing is lost:
coverage was already the same for all volumes of a host, except when one of them overflowed, and then the group has a gap
anyway. The reference deployment has 40 streams. The cost is placement granularity, which is why a host's volumes are
split into several streams when there are fewer hosts than appliances. That rule first counted the hosts of the group;
[full-site.md](full-site.md) says why it now counts those of the site.

The **batch** is the unit of sending, resending, commit and storage. Copies store the bytes that they receive, so catch-up
is a copy of batches, and the summary of a stream (ranges, sync sessions, epochs) is a pure function of them.

Consequences that removed mechanisms:

- Fencing is an ordinary committed batch. A failover and an in-sync removal cannot miss each other, so the removal need
  not compare the generation.
- `sync_begin` and `sync_end` markers became one header field, the mode revision. A session is a run of equal values.
- The appliance that covers for a stopped host is just the stream's next writer, with an epoch of its own.

## One protocol thread instead of one shard per core

Sharding every role per core needs connection handoff or a port per shard, and a simulation of cross-shard messages.
Here one thread per process runs all protocol code and touches only batch headers; bytes are handled by jobs and I/O
threads. The sequencer's thread is therefore never busy with payloads, and the journal is plain blocking code.
The price: the simulation runs a job as one step, so races between jobs are left to ThreadSanitizer and the system tests.

## Relay scheduling

A first sketch released a relay's window when a batch was committed. That can deadlock: a commit waits for the stream's
previous batch, which may be queued behind the full window of another relay, whose batches wait for this one's queue.
The window is released on delivery instead, which a ping behind the batch on the same connection measures.
