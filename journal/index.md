# The journal's index

## Problem

A read needs the newest record at or below a GSN for each byte. Extents are unaligned, a zeros record covers up to 4 GiB, volumes are
sparse and terabytes large, and one block may have a million versions. Memory must stay under 0.2% of the journal, and a restart
must not read the index.

## Options

Only the last was built; the others were rejected by calculation.

| Option | Why not |
|---|---|
| An entry per 4 KiB block | A 4 GiB discard is a million entries, and unaligned writes need a second mechanism |
| All entries in memory | 48 bytes per 8 KiB write is 0.6% of the journal, and a restart reads 600 MB per 100 GB |
| One run per segment, with a filter | 1,500 runs per 100 GB to probe, and filters do not answer range queries |
| A link from each record to its previous version | A million hops for the hot block, and a read on the append path |
| **Tiered B-tree runs with an entry per record** | |

Entries are sorted by volume, offset, length and GSN. Two rules on the inner pages keep a scan short:

- Each child carries the highest end offset below it, as in an interval tree. Long extents are found without size classes.
- A child that holds only versions of one extent is skipped unless the requested GSN falls inside it.

An entry has the record's location, codec and checksum, so a hit costs one read of the log and none of the batch header. The active
segment's entries are immutable sorted arrays that merge like a binary counter, so readers need no lock. Time labels and positions
need no index: a segment's footer has one 64-byte summary per 256 KiB.

Trimming does not use the runs. A run can span 64 GiB of log, and a trim of 256 MiB would scan all of it. The trim indexes its own
segments again in memory.

## Results

The table in `docs/performance.md` has the figures. From 1 GB to 100 GB of writes, the cold p99 of the newest image grew from 0.35 to
1.29 ms, with the number of runs, and that of the block with a million versions stayed at 0.4 ms. Inserting, indexing and merging ran at 1.4 to
1.6 million records per CPU second.

## Wrong guesses and failures

- A cold sequential read of an image with only 2% of its blocks in the log ran at a fifth of the replica's speed, and I blamed the index.
  The cause was skipping the superseded blocks of the replica, which defeats read-ahead. Reading through them and overwriting them in
  memory took it from 1,020 to 2,196 MB/s cold, and from 3,505 to 9,739 cached (10 GB, one run each, shared machine).
- The target of half the replica's speed still holds only for cached images near the trim point. Records of random writes are scattered
  in the log, so a cold sequential read of them is random I/O.
- An incompressible 100 GB journal on tmpfs was not built within a limit of 6 minutes, probably because first touch of memory is slow on these
  guests. The 100 GB figures use blocks that compress to 30%: the same records, segments and index in 33 GB of disk.

## A real 100 GB journal

Twelve recovery machines held two copies of one group's journal; `docs/performance.md` has the figures, from commit `02fce34`. Nothing
grew with the journal from 1 to 100 GB, except 13 MB of memory per appliance.

- The first attempt, on `f78626b`, showed a p99 of 246 ms for the oldest image. Dropping the page caches had paused whole guests for over
  250 ms, which changed views during the reads. Waiting 14 s after the drop removed that.
- The median read takes 6 ms at every size and position, against 0.2 to 1.3 ms at p99 without the network. The tunnels' round trip is 3 ms, and a
  read needs two. The p99 of 13 to 35 ms was not separated into network and disk.
- One host machine ran all 40 splitters and the load, so that one clock ordered the history. It was saturated, and grant timeouts left short
  gaps. The million rewrites of one block were measured only without a cluster.
- The first restart measurement failed with "address already in use": the tool took the exit of the main thread for the exit of the process.
