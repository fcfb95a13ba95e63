# Pins: one store each, or a chain

## Problem

With 4 test images being read, lag grew at a rate that replication sustained without them. The guess was that readers competed with
trimming. A profile showed 58% of the recovery appliances' CPU in `preserve_pin`, nearly all of it allocating pages: each pin received
its own copy of every changed block. The reads were 4%.

## Options

`tidemark-journal-bench layout --scratch /dev/shm --size 1GB --pins 4`, background microseconds per write while the pins fill. Three
alternating runs on a shared machine with a load average near 30. Without pins it is 3.7 to 5.8.

| Design | Wall time | CPU | CPU with 16 pins (`--size 512MB`, one run) |
|---|---|---|---|
| A complete store per pin (`f78626b`) | 20.2, 16.1, 18.4 | The same | 58 |
| The same, written in parallel (`9eb159a`) | 9.7, 9.8, 10.9 | 20.3, 22.0, 19.9 | |
| **A chain** (`b40a81e`) | 7.5, 8.6, 8.9 | The same | 9.5 |

Parallel writes only hid the cost, and would not have helped a disk. In the chain, a block goes to the newest pin before its change, and
older pins read through the newer ones.

`bench/run image-readers --rate 260000 --duration 5`, three alternating runs on an otherwise idle machine. The hosts' splitters limited the
rate in all of them, and the later commit has other changes too.

| | Writes/s | Lag p99, s | Recovery CPU per write, µs | The same without images (`headline`) |
|---|---|---|---|---|
| `f78626b` | 250,000, 217,000, 242,000 | 4.8, 5.1, 4.2, growing | 80, 67, 56 | 40, 36, 36 |
| `a5f7f2c` | 216,000, 231,000, 235,000 | 0.21, 0.66, 0.27 | 42, 41, 39 | 37, 35, 33 |

## Details

- Newer stores come before the log in a pin's layers. In the other order, a delta in the log would rest on a replica block that an
  unfinished trim has already replaced.
- An ended pin is **retired** in the manifest at once, and then merged into its predecessor. Leaving it live during the merge could block
  a repair for good: the merge needs a damaged block, and the other copy no longer has that pin.
- Keeping ended pins unmerged needs no copying, but one long hold would collect a layer for every later image.
- A complete store is a valid link of a chain, so existing journals need no migration.

## Cost

Ending a pin copies up to its size if an older one exists, and a read of the oldest of N pins checks up to N block tables.
