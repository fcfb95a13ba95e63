# Encoding of journal records

## Problem

Journal space decides how far back a group can go. The targets were 0.45 journal bytes per written byte by default and 0.40
with zstd on PostgreSQL rows of random text, and 1.05 on incompressible 8 KiB writes. Batches as they arrive (LZ4) take 0.68.

## Capture

`bench/journal/capture-postgres`: PostgreSQL 15 on ext4 over two NBD volumes, pgbench scale 50 with 84 random base64 characters
in each account row, 16 clients, a checkpoint every 30 s. After loading and 150,000 transactions of warm-up, 150,000 more
(3,124 per second) wrote 791 MB of data and 1,102 MB of WAL. There is one capture. Sizes are exact; speeds come from single
runs on a shared machine with a load average of 50 to 100.

## Options

`tidemark-journal-bench encoding`. Sizes include 96 bytes per record for its header and index entry. Delta chains are unbounded
here, and the speed excludes reading the previous version.

| Encoding | Data | WAL | Total | MB/s |
|---|---|---|---|---|
| LZ4 before-image | 0.709 | 0.628 | 0.662 | 994 |
| LZ4 new data | 0.720 | 0.656 | 0.683 | 1055 |
| LZ4 without zero and unchanged blocks | 0.645 | 0.613 | 0.627 | 1159 |
| LZ4 XOR | 0.404 | 0.799 | 0.634 | 1123 |
| LZ4, smaller of XOR and new data | 0.404 | 0.648 | 0.546 | 638 |
| zstd before-image | 0.517 | 0.473 | 0.492 | 192 |
| zstd new data | 0.527 | 0.493 | 0.507 | 199 |
| zstd without zero and unchanged blocks | 0.475 | 0.461 | 0.467 | 234 |
| zstd XOR | 0.319 | 0.702 | 0.542 | 221 |
| zstd, smaller of XOR and new data | 0.318 | 0.488 | 0.417 | 123 |
| **zstd changed ranges, or new data** | **0.296** | **0.438** | **0.379** | 250 |

A throwaway program also tried XOR chosen per 4 KiB block with chains of at most 8 (LZ4 0.506, zstd 0.385), the same with
bases restricted to the measured part of the log (0.618 and 0.461), and zstd level 3 on new data (0.502 against 0.507).

- No LZ4 variant reaches 0.45. Random text needs entropy coding, which is worth 0.18 by itself; deltas add 0.13.
- XOR of a whole record loses on WAL. A WAL write repeats the last page and then overwrites a recycled segment, so the choice
  must be finer than a record.
- Deltas must be allowed to rest on the replica: bases in the log alone gave less than half of the gain.
- Before-images are as large as new data, so an undo log would have saved nothing.

## Decision

Changed ranges, in a background rewrite of each sealed segment, with chains of at most 7.

The first plan was XOR. It cannot be applied twice, and trimming overwrites the replica block that it is based on and must be
able to repeat that after a crash. Changed ranges are an ordinary partial write, so pins, reverts and crash recovery needed no new
case. They also turned out smaller and twice as fast, since each record is compressed once and unchanged bytes not at all.

The rewrite happens before the segment is indexed, so no index entry moves, and the append path still reads nothing. One
record in 256 is encoded first as a sample; the synthetic half-compressible load gains nothing from zstd and is left alone.

`tidemark-journal-bench replay`, through the real journal, with the index, batch headers and the unsealed last segment:

| | LZ4 on the wire | zstd on the wire |
|---|---|---|
| Journal bytes per written byte | 0.389 | 0.388 |
| Re-encoding and indexing, MB per CPU second | 156 to 223 | 225 |
| Trimming, MB per CPU second | 325 to 376 | 417 |
| Sequential read of the newest image, cached, MB/s | 475 to 642 | 807 |
| Sequential read of the replica, cached, MB/s | 4,100 to 9,600 | 5,900 |

Replayed over NBD into a local cluster at 40 MB/s, `journal_bytes` grew by 0.364 per written byte. That is flattered, because the
last segments of the warm-up were re-encoded in the same interval.

Incompressible 8 KiB writes stay under 1.05 even with one batch per write (`journal_space_test.cpp`).

## Costs

- About 5 ms of CPU per MB on each copy: a fifth of a core at this database's 40 MB/s. A stream that writes faster than one core
  re-encodes skips most segments and stays near 0.68.
- An image that consists of deltas reads at a tenth of the cached replica's speed. 75% more history was judged worth that.
- Copies are no longer byte-identical. `read_batches` expands deltas, and a repair encodes the peer's record again and checks
  it against the index. A zstd or LZ4 release that compresses differently turns such a repair into a rebuild.

## What failed

A replica block under a delta cannot be rebuilt from the log, so it must not tear. The first version wrote it to the block's second
slot. That either doubles the replica of a database, which costs more than the journal saves, or needs a hole punched per block.
On ext4 mounted with `discard`, each punch is a synchronous device request, and trimming ran at 53 MB/s. Writing those blocks to one
sequential `staged` file first and then in place gave 189 MB/s on the same disk.
