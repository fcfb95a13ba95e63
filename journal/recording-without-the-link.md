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
| The same, used only if the recovery site is silent for 1 s (kept) | A start with a working link is unchanged. Writes of that second are resynced into the queue. |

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

## What still needs the link

| Case | Why |
|---|---|
| A host that starts during the cut loses the part of the cut in which it was stopped | It could send the stored ranges itself. But it must first learn which of them the stream has, so they need an epoch of their own, which each further restart must carry. |
| A crash, or a stop with dirty blocks or unnumbered writes | Their marks need a comparison, which also finds the blocks that an old disk would replace. |
