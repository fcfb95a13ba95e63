# Below the trim point: a replica in place, or layers

## Problem

Three faults had one cause, the replica that trimming overwrote in place.

- With skewed writes over whole 200 GiB volumes, hosts overflowed at 30,000 writes/s, at 2.6 disk requests per write.
- A trim needed free space before it released any, so lowering `journal_size` on a full disk deadlocked.
- Thinning needs about 260 pins. Each was a block store with three files, and a read of the oldest checked all of them.

## Options

- **0.3.0**: in place, through the page cache.
- **In place, direct**: each trim's distinct blocks, sorted, with direct I/O from 64 threads. This is a prototype with every
  shortcut in its favour: it reads no log, and stores no checksums and no pins. It has no reads or rebuilds to measure.
- **Layers**: immutable index runs over files that are not rewritten until they are half garbage.

`tidemark-journal-bench steady --size 2GB --journal-size 256MB --cold`: one copy, 8 KiB writes, 50% compressible, Zipf, 64 per
commit, with the page cache evicted before each trim. An idle 32-core AMD EPYC guest with ext4; three alternating runs, the
last quarter of each. Requests are the device's reads and writes. Bytes are per host byte.

| Load | Design | Append, µs | Maintenance, µs | Requests | Written | Read | Stored per distinct byte |
|---|---|---|---|---|---|---|---|
| Sparse 400 GiB | 0.3.0 | 7.7, 9.6, 7.3 | 171, 180, 177 | 2.38 | 1.82 | 0.93 | 1.59 |
| | In place, direct, without the log | | 122, 134, 120 | 0.87 | 0.80 | | |
| | **Layers** | 6.6, 5.9, 6.4 | 7.1, 6.7, 6.8 | 0.12 | 0.82 | 0.49 | 0.61 |
| | Layers, 64 pins | 8.9, 8.2, 7.8 | 4.2, 3.9, 3.9 | 0.12 | 0.61 | 0.04 | 0.68, and the pins |
| Prefilled 1 GiB | 0.3.0 | 6.8, 7.3, 7.5 | 16.6, 17.5, 18.8 | 0.64 | 1.18 | 0.61 | 1.00 |
| | **Layers** | 5.4, 6.9, 6.1 | 7.6, 9.2, 8.5 | 0.13 | 0.84 | 0.71 | 0.77 |

| Prefilled 1 GiB, cold | 0.3.0 | Layers |
|---|---|---|
| Random read of the newest image, p99, ms | 0.38, 0.28, 0.40 | 0.36, 0.54, 0.42 |
| Sequential read of it, MB/s | 489, 947, 984 | 1,225, 1,070, 1,274 |
| The same of a 2 GiB volume with almost no overwrites | | 1,643, 1,947, 2,015 |
| Rebuild: MB sent | 1,073 | 561 |
| Rebuild: seconds to read; to write | 1.3, 0.3, 0.4; 1.4, 0.9, 0.9 | 0.9, 0.8, 0.8; 0.7, 0.6, 0.6 |

## Decision

Layers. Two copies take 0.24 requests per write. In place, even the prototype takes 1.7 before the logs are counted, because
sorting 256 MiB of writes over 400 GiB makes almost none of them adjacent.

## Each change by itself

The same load with `--size 6GB --journal-size 512MB` (10 GB in the last row), on a loop device in memory that nothing else
used. Single runs with a load average of 40 to 55, so only CPU time and counts are given.

| Step | Append CPU, µs | Maintenance CPU, µs | Requests | Written | Read |
|---|---|---|---|---|---|
| 0.3.0 | 3.5 | 46 | 2.11 | 1.65 | 0.91 |
| Layers (`e8ff7a7`) | 2.5 | 10.7 | 0.38 | 0.83 | 1.03 |
| Evacuating files sequentially (`dc1302f`) | 2.4 | 5.2 | 0.14 | 0.83 | 1.03 |
| Direct appends and entry footers (`5dc45a3`) | 1.1 | 3.1 | 0.12 | 0.88 | 0.62 |

The last two changes were not separated, since direct appends without the footers would make every trim read its segments.

`tidemark-journal-bench metadata --gaps 6000`: a 64-byte append took 9,300 µs of CPU against 6.8 without gaps, because each
commit copied the stream's summary. Applying batches to it in place gives 7.2 against 6.4. A new segment still stores the whole
summary, which takes 4 ms with those gaps. A journal of 20,000 segments, a fortieth of 50 TB, opens in 0.11 s, and an image's
first read takes 1 ms; its index is far smaller than a real one.
A tiny append to it takes 8.4 µs against 6.3, after a copy of the segment list in each maintenance step was removed (329 µs).
A new segment still copies that list, which adds 0.6 ms. Version 0.3.0 did not build that journal within 150 s.

## Wrong guesses and failures

- The plan was sorted data files that merge in tiers, as in LevelDB. Five tiers would write each byte five times, so that was
  rejected by calculation. Only the index, 1% of the data, merges in tiers.
- The first compaction read live records in key order. In a log segment that is random order, and it tripled the requests.
- A full disk still deadlocked after the first version: a file with 16 MiB of live records cannot be evacuated with 1 MiB
  free. Such files now have holes punched into them.
- Converting 456 journals that 0.3.0 had left after crashes and repairs failed for a few. A revert had let it tear a replica
  block whose intact bytes were only in a pin's store. An unfinished trim is therefore completed by comparing images.
- Kept points first yielded only at 5% free. On separate machines they then filled each disk to that level, where compaction
  copied files that were 7/8 live: 400 MB/s read and 420 written for 190 MB/s of appends, and catch-ups ran out of space. They
  now leave up to 2/5 of the disk, and the expensive compaction starts at 12% free.
- Dropping every discard that hides nothing made a returning copy's layers useless as the base of a rebuild.

## Costs

- Garbage. With free space, a stream stored up to 1.65 times its compressed data. The skewed runs were still rising slowly
  after four times the volume's size; the policy bounds them near twice.
- Uniform writes over a prefilled volume are the worst case: 1.04 bytes written and 1.03 read per host byte and copy, against
  1.61 and 0.60.
- Data stays in the order of its writes. After those uniform writes, a cold sequential read ran at 200 MB/s against 279, and a
  rebuild read for 4.0 s against 2.8 (2 GiB, loaded machine, single runs). No volume larger than memory was measured.
- A layer's index cannot be rebuilt from the log, so it has a parity page per 64 pages.
