# A restored site reuses archived points

**Symptom.** After the second restore of one backup, or a restore without `site recover`, a failover assigned the GSNs of the lost history again. `archive export` gave the lost history's data under them, without an error.

**Cause.** The restored etcd repeats the generation and the term. The archiver only waited until the journal had passed the archive's last GSN, and then joined the ranges of both histories.
So a later revert to a reused point also followed the lost image, and an incremental base could start from one. Both gave wrong data at points that were not reused.

**First fix: prevention.** At the recovery site, `site recover` reads each group's archived definition, and begins an epoch above those of its points. The source site has no access to the archive, so the recovery
coordinator reports the archive's last term if the journal lacks it, and the source site begins a higher one. An epoch from the clock was rejected: it has only 12 bits. A complete prevention begins no term before the archive
has been read, which would make a failover depend on the archive.

**Second fix: detection.** The archiver compares term identifiers, and stores a `LostHistory` in the manifest; see `docs/internals/archive.md`. Archived bookmarks have their term's identifier, which the site's check of
a lost bookmark now uses. The two preventions stay, since they avoid a reuse that this only makes visible.

| Rejected | Why |
|---|---|
| Delete the lost spans | They can be the only copy of acknowledged writes. |
| Refuse every GSN from the divergence to the archive's end | A failover to the lost history's newest point, which the warning of `latest` recommends, would always fail. |
| Continue the log within the reused term | A watermark repeats the first index of its range, so the summary would need overlapping ranges. A new term also ends the reuse within seconds. |

**Limits.** The archive knows nothing until the site writes to it. The comparison needs a range that the journal has not trimmed: without one, the first version still built a base on a held, reused point,
and gave wrong data at every later point. Such a restart now records an unverified end, at the cost of a full base. The group cannot pass a later generation;
see [archive_stops_below_a_lost_generation.md](archive_stops_below_a_lost_generation.md).

**Tests.** `test_archived_point_reuse.py` and `LostHistoryTest`. With a readable archive, the new term usually came before the lost bookmark's index, so the tests that need a reuse make the archive unreadable.

**Attempt without the archive.** A site that is lost before its fork leaves the same objects as one that was never restored, so only unique numbers can help. I made each failover sequencer of an archived group skip up to 1,023 terms at random.
The two histories then had different terms in both runs. But the new one was the lower in both, so the site never passed the lost point, and the two tests that I ran timed out. It was not kept:

- Two restores still collide once in 1,024 times, and a wider gap exhausts the 2^20 terms of a site epoch within a few restarts.
- The point that begins a generation, and the terms of a restored source site, have the same numbers as before.
- A lost history with a higher term needs the sequencers to pass it later anyway.

A complete fix puts the term's identifier, or a first index that derives from it, into every point's name. That changes the names of all points, so it is not a fix within this release.
