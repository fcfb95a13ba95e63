# The archive's format

## Problem

At the brief's peak, 100 GB of journal hold about two minutes. The archive must keep every write for days in object storage, where a request takes
about 30 ms and costs money, objects are immutable, and a lock may forbid deleting them. Any point must be readable with few requests, and a
whole volume at the store's bulk rate.

## Options

Only the chosen design was built. The others were rejected by reasoning, not by measurement.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is stored | The stream's batches | A copy's files: their numbers and encodings differ between copies, and they are rewritten and hole-punched. |
| How it is read | Asynchronous reads of its own trees | The journal's `ImageReader` over a `FileSystem` with ranged requests. It blocks a thread per request, which the simulation cannot run; it searches runs one after another; and its pages are 4 KiB, with 48 bytes per entry. |
| Index entries | Extent and GSN; a second tree maps a GSN to its frame | An object and offset per entry, which would also need the object's version. |
| Skipping runs | Search all runs of the chain concurrently | Filters. They need a request of their own, and extents are not point keys. |
| Bases, gaps, hourly points, expiry | One graph of spans, from which readability and liveness are derived | A mechanism for each. |
| A base of a large volume | It may read later images, and the log corrects it | A pin for days, which takes the disk space that an outage has just exhausted. |
| Compression | zstd over a frame of 256 KiB, skipped for 63 frames if it saves under an eighth | The journal's deltas: a read would need up to 7 dependent lookups. |
| Large objects | About 16 MiB, with one PUT each | Multipart uploads, whose completion can fail with status 200 and whose parts leak. |
| Nonces | Random per block, under a key derived from the object's name | A counter, which a restored virtual machine repeats. |
| Which points exist | The volumes per interval, with coverage from the streams' own summaries | The coordinator's offered ranges: during an outage it trims past them before it can store them. |
| Holding unarchived log | Every copy holds a position | Holding the group's trim point, which cannot protect a host that lags behind it, and stalls appends at the log limit. |
| Test server | MinIO, which starts in about 1 s | Debian's `radosgw` was not tried; it needs a monitor and a storage daemon. |

## Numbers

`ArchiveScaleTest`: a cold first read of a block that takes half of all writes, including the keys and the manifest. Each commit has 500 writes.
The store is simulated, with 30 ms per request, no bandwidth limit and no limit on concurrent requests. The commit counts are the worst
case for the tiers, and there is no snapshot. With hourly snapshots a chain has under 900 commits of log.

| Commits | Requests | Bytes read | Simulated ms |
|---|---|---|---|
| 7 | 13 | 9,919 | 211 |
| 63 | 27 | 14,103 | 241 |
| 511 | 41 | 28,867 | 241 |
| 4,095 | 55 | 68,363 | 241 |

### Snapshots that outlast the journal

`bench/run archive-snapshots`, one run each: the requests of 170 s at 10,000 writes/s, and the snapshot objects stored by then.

| Source of a snapshot whose point is trimmed | Requests | Snapshot objects |
|---|---|---|
| The archived log, at one frame per scattered block | 23,263 | 31 |
| The journal's newest image for the blocks that are unchanged since; removed again | 16,904 | 40 |
| The journal, with a pin on the point; chosen | 2,668 | 52 |

### Export

A profile of `bench/run archive-export` showed the workers waiting for the output file's lock, and in isolation a shared mapping wrote random 8 KiB blocks 2.4 times as fast
as `pwrite`. Neither change shortened the export, in alternating runs on a loaded machine, so both were removed.

| Change | Seconds before | Seconds after |
|---|---|---|
| One writer per file at a time | 6.0, 6.1, 6.1, 4.9 | 6.1, 7.1, 6.4, 4.2 |
| Writes through a shared mapping | 4.2, 3.7, 3.2, 3.4, 5.9 | 3.9, 3.3, 3.5, 3.7, 3.8 |

Opening the archive takes 0.4 s and reading the index about 0.8 s. In the best runs, the rest is the download of the log at about the bulk rate, and 37% of that log is overwritten data.

## Wrong guesses

- The first export remembered "needed whole" per GSN for short records only, assuming that just the last record of a write is short.
  Nothing guarantees that, and a base of 64 KiB records would have needed a map entry each. The index now flags records that share a GSN.
- Listing the changes between two images by comparing their chains names every block when a full snapshot lies between them. It now walks the log first.
- A journal's trim candidates were fine only for its oldest 32 segments. With a long held backlog, the next trim would have taken the
  whole local history. They are now fine from the trim point on.
- A repair of a record below the trim point raises the journal's floor and leaves the batch corrupt. The archiver read it again and again, while
  its hold kept trimming from passing it (`archive` seed 187). It now records a gap. Repairing a held batch in place would avoid the gap.
- The status counted the floor itself as readable (`archive` seed 35).
