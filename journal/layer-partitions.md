# Partitioned layers

## Problem

A full merge took effect at once, so it needed free space for the whole index and for all data that it copied. Appends stopped below four
times the index: 11 GB for 400 GiB, and by calculation 1.4 TB for 60 TB. It kept its moves in memory, so it copied at most 32 GiB per
rewrite of the index. With little free space it copied far less, and the index dominated: 14 kB per write on a disk that was 80% full.

## Options

A trimmed segment becomes a layer's file without being copied, so each file has records of every key range. Only the last option was built.

| Option | Why not |
|---|---|
| Partitions that own their data, as in LevelDB | Every surviving byte is copied once more: by calculation 1.2 instead of 0.68 bytes per host byte for uniform writes. |
| Copying each partition's records as the merge passes it | One random read per record, which tripled the requests in `layers.md`. |
| A table of moved offsets per evacuated file | The next merge meets those records in key order, so it needs every table in memory. |
| **Partition only the index, and write two entries per evacuated record** | Chosen. The metadata says which one counts, so files are replaced a few at a time without touching the index. |

The newer layers stay whole until the merge ends, and the base repeats their entries meanwhile. Clipping them at the merge's position
was rejected: a record that spans the position would reappear where only a clipped record hides it.

An interrupted merge restarts at the first key. Resuming would need the live bytes of every file at each commit.

## Measurements

`tidemark-journal-bench compaction`, single runs at a load average of 70 to 390; the counts are deterministic. The old side is the same
benchmark linked with the libraries of 0.5.0. Each cell is before, then after. Bytes are written per write of 4,300 stored bytes.

| GiB, live share of the disk | Index, B | Data, B | CPU, µs | Heap, MB | Working space, MB |
|---|---|---|---|---|---|
| 4, 30% | 204, 204 | 961, 961 | 1.3, 1.3 | 3, 4 | 118, 83 |
| 400, 30% | 275, 289 | 679, 680 | 2.1, 2.2 | 55, 13 | 11,403, 1,361 |
| 4, 60% | 1,036, 469 | 2,381, 2,851 | 4.8, 3.1 | 4, 5 | 108, 74 |
| 400, 60% | 664, 695 | 1,702, 1,415 | 4.8, 4.7 | 37, 13 | 10,782, 574 |
| 10, 60%, uniform | 1,138, 1,133 | 4,313, 4,214 | 5.6, 4.6 | 5, 6 | 271, 81 |
| 20, 80% | 14,385, 2,979 | 7,246, 6,410 | 53, 13 | 5, 8 | 525, 75 |

So the old work per write was already flat up to 400 GiB. The limit of 32 GiB binds only at larger sizes, which were not run.
The working space still follows the newer layers, which are larger while the disk has room.

## Wrong guesses

- Trimming first earned credit per copied byte. The oldest files are copied first and free the least, so with `--saturated` the disk of
  a 100 GiB stream filled. It now earns credit per freed byte.
- Freed from the limit of its space, a merge evacuated all excess garbage: 5,003 bytes per write in the third row. Each freed byte also
  raises the tolerated garbage by two, so a third suffices.
- The threshold of a full merge counted each partition's parity page and the absent entries, which delayed the merges of tiny journals.

## Caches

The index cache is 1/4,096 of the disk, about twice the inner pages. It fills only with pages that are read, so many small appliances on
one machine use no more than before. The open files follow it. No appliance large enough to gain from this was measured.

## Old formats

One directory for all conversions would need upward includes. `journal/legacy` has the block stores, which reads need while they are
converted; `recovery/legacy` has test images and catalogs behind `conversions.h`; `coordinator/legacy_records` has the etcd values.
