# Rolling upgrades

## The problem

The preamble required equal protocol versions, and 0.4.0 and 0.5.0 each refused their predecessor. A group had no points until its last node was upgraded, and synchronous
groups had to become asynchronous first. Nothing stopped a downgrade from opening newer data except each file's own version.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where to negotiate | In the preamble, which gained 36 bytes. Its first 12 are unchanged, so 0.5.0 still names both versions. | A `GetVersionRange` request over protocol 3. It only helps if 0.5.0 stays supported, and its messages had already changed. |
| How many numbers | One, for messages and stored data | A version per connection. Batches are relayed, stored and archived as they arrive, so two neighbours cannot decide their format. |
| How a finalization spreads | One etcd transaction; then each RPC frame carries the sender's version in two bytes that were reserved. | A two-phase commit over four etcd namespaces and every disk. It needs a resumable state, and cannot include hosts that are down. With frames, no receiver handles a message before it has that version. |
| The etcd record | One key per version | One value with compare-and-swap. A key per version cannot be lowered, and any appliance can restore it without a condition. |
| Hosts that are down | They count with their last reported release; otherwise `--without-host`. | Ignoring them. A host that returns with the old release after a clean stop accepts no writes until an appliance admits it. |
| Appliances that are down | They prevent finalizing. | Their last reported release. The new release may be why they are down. |
| `archive import` of a newer archive | It needs appliances that can read it. | Requiring that cluster version. Finalizing needs the source site, which an import has lost. |
| A new deployment | It starts at its release's minimum, and is finalized like any other. | Starting at the maximum. An empty etcd may be a rebuilt site, which would then finalize the other one. |

## The test release

`tidemark-next-release` wraps `get_release()` at link time, so it costs one small file and a link. It derives its range and formats from the real release, and needs no
change when that changes. Its new format differs only in the batch's version number. That suffices to send a format that 0.6.0 refuses through the spill, the relay, both copies
and the archive. Reading the code for it showed one place that assumed the version: the scan after a damaged frame, which now tries each.

It does not prove that a future change of a message's meaning is conditional. Only the rule in `docs/internals/versions.md` and a run against the previous executable do.

## Measurements

`bench/run rolling-upgrade` at 1,500 writes/s, beside other work with a load average of 115 on 32 cores: the longest gap was 0.26 s in asynchronous mode and 0.30 s in
synchronous mode. Of the 17 gaps, 16 came from the 8 splitters, one at each stop and one at each start. No restart needed a resync.
