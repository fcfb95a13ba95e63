# Recording without the link

## Problem

Four bugs each cost every point of a link cut: a splitter's start, a change of the sequencer beside a stopped host, and a change of mode in either direction.
In each, something that only records had come to depend on the recovery site. The rule is now that a trusted asynchronous stream needs that site to send, never to record.
`StoredBacklog` applies it to a running host, and `DetachedRanges` to a stopped one. Both run every check of the recovery site before they send, so fencing is unchanged.

## A host that starts

| Option | Outcome |
|---|---|
| Let every trusted volume record, without a manifest | Rejected from reading. After a crash, only the write log's last sent GSN reveals a snapshot from the same epoch, and recording overwrites it. A crash also leaves marks, which need a comparison anyway. |
| An empty manifest file at each drained stop | Not built. Every stop would sync a file per stream, and every start would depend on the data directory, also without a spill. |
| An empty manifest in the state file, used at every start | Not built. A failed check then discards the writes since the start, and an old disk counts as recording until it is refused. |
| The same, used only if the recovery site is silent for 1 s (kept at first) | A start with a working link is unchanged. Writes of that second are resynced into the queue. |

The first draft would have weakened one check. A start compares a block device of up to 1 GiB for a second before it sends, and a stored backlog skipped that.
The replay now does it too, without the blocks that were written meanwhile.

Watermarks of the source coordinator may follow the manifest's last batch. So the check is no longer that no batch follows, but that no splitter's does.
The replay also had to learn of a lost history that consists only of such watermarks. Its sealed batches cannot carry that flag, so it falls back to a resync.

## A stopped host

| Option | Outcome |
|---|---|
| Store every watermark in etcd | 50 writes per second and stopped host. |
| Cover a whole term if the host was detached before and after it | Not built. It loses nothing, but no one knows the label of a dead sequencer's last GSN. |
| Store the ranges twice a second, only while they wait (kept) | No cost with a working link. The loss of the sequencer costs up to 0.5 s more. |

Ranges from before a failover or a site recovery are dropped, because they would add points to a history that has ended. So are the ranges of a stream that has lost history.

## Without a manifest

Three more bugs remained: a crash in a cut, a stop with dirty blocks, and a stop or start in synchronous mode. Each lacked the empty manifest. Adding one for each
would have been three more rules, and a crash cannot store one. So the first option above was built after all, and the empty manifest was deleted.

| The manifest gave | Replacement |
|---|---|
| The end of the previous epoch | None is needed. A start with a working link does not check it either. |
| The highest GSN, against a restored source etcd | The first recorded GSN must exceed the stream's highest. Otherwise the batches are dropped. |
| Freedom to overwrite the write log's last sent GSN | That GSN now changes only in an open epoch. |

The synchronous case needed nothing more. The first asynchronous batch ends the session, as on a host that kept running.

| Option for the marked blocks | Outcome |
|---|---|
| Send them only if the write log lists them exactly | Rejected. Its ring has 65,536 entries, which is half a minute of a cut at 2,000 writes/s. |
| Always send them | Rejected. A primary's failover of 2 s would cost the transfer of every marked region. |
| Send them after a wait in proportion to their size (kept) | The wait and the needless transfer are about equal at 100 MiB/s. |

After a power loss, the comparison also decides whether the point before the resync is held without a limit. The first plan excluded that case. But any write of the cut
that reached the disk is such a difference, so the comparison nearly always holds it. Skipping it therefore assumes the hold, and waits 30 s to spare a short outage the confirmation.

## A host that starts during the cut

| Option | Outcome |
|---|---|
| The source coordinator sends the ranges, and the host waits for that | Not built. Each successor needs another epoch below the host's, and the host needs a timeout. |
| The host sends them in its own epoch | Impossible. Its batches are numbered before it knows which ranges the stream has. |
| The host sends them in a reserved epoch (kept) | The next batch is a function of the stream's summary, so any process can continue that epoch. The attachment record, not the manifest, carries the ranges across restarts. |

It loses the last 0.5 s of the downtime, which the record lacks. It is limited to asynchronous mode: in a synchronous cut no host writes, and the watermarks would end the session.

## What still needs the link

| Case | Why |
|---|---|
| The points between the cut and a crash | Up to half of the buffer is in flight and not in the spill, and it precedes every spilled batch. |
| A volume without evidence, or a new one | Only the comparison shows that it is not an old disk. |
| Marked blocks for which the spill has no room | No range can open before all of them have GSNs. |
