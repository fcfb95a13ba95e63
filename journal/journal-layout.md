# Journal layout: one log, with the replica at the old end

## Problem

The starting design keeps a redo log, an undo log and a replica at the head. Every write is then stored three times, and its
before-image must be read and compressed, all at the rate of the incoming writes.

## Options

- **Undo**: append to redo; later read the old block, append it to undo, and write the replica.
- **Log**: append once and keep that as history. The replica holds the image at the trim point, and is written when history
  expires. An image is the replica plus the log up to its point.

`tidemark-journal-bench layout --size 2GB` runs both at steady state on one thread: 8 KiB writes, 50% compressible, a 1 GiB
volume, 1 GiB of history, and background work every 128 MiB. "Log" is the real journal with its index. "Undo" is a prototype on the
same block store, with every shortcut in its favour: no index, redo kept in memory, overwritten files, and redo records reused as
undo. "Cold" evicts the page cache before each background step. Three alternating runs on an otherwise idle 32-core AMD EPYC guest
with ext4; microseconds per write, median and range:

| Load | Layout | Append CPU | Background CPU | Background wall time |
|---|---|---|---|---|
| Zipf, cached | Log | 1.9 (1.2-1.9) | 7.1 (6.9-7.6) | 9.8 (9.4-10.7) |
| | Undo | 1.2 (1.2-1.3) | 8.8 (8.4-9.2) | 13.1 (11.9-13.5) |
| Zipf, cold | Log | 2.2 (2.1-2.4) | 8.4 (8.0-8.9) | 12.7 (11.7-13.2) |
| | Undo | 2.1 (2.1-2.1) | 26.6 (26.5-26.8) | 45.4 (44.3-46.0) |
| Uniform, cold | Log | 2.3 (2.3-2.4) | 15.5 (14.9-16.2) | 22.9 (22.4-23.7) |
| | Undo | 2.1 (2.1-2.2) | 27.4 (27.0-28.1) | 48.4 (48.0-48.5) |

Bytes per write from `/proc/self/io`, append and background together; the same in every run:

| Load | Log: read | Log: written | Undo: read | Undo: written |
|---|---|---|---|---|
| Zipf, cached | 0 | 59,135 | 0 | 12,127 |
| Zipf, cold | 4,622 | 7,989 | 6,910 | 14,785 |
| Uniform, cold | 4,636 | 12,412 | 60,502 | 68,646 |

The three figures near 60,000 are not comparable with the others. The reads are probably read-ahead. The writes are probably the
kernel charging a whole large folio for 8 KiB, since the wall time did not rise with them. Neither was confirmed at the device.

## Decision

The log. With a cached replica the two cost about the same (9.0 against 10.0 µs), which is less than the factor of two that I
expected. With a replica larger than memory the log is 2 to 3 times faster, because its only reads are sequential. Until the journal is
full it pays the append and the index only. Failover and rollback are one revert record, and a rebuild is a snapshot plus the
batches that follow it.

## Costs

- The newest image is the slow one, and that is the image that a failover serves. With 100 GB of history, cold random reads have a p99
  of 1.3 ms against 0.23 ms from the replica, and cold sequential reads reach 514 MB/s against 4,863.
- Trimming runs at the rate of the writes once the journal is full, on one thread per copy.
- A pin that trimming has passed costs one more write for each block that changes; see [pins.md](pins.md).

## Details that measurements or tests decided

- **Torn tail or damage.** After each sync, the segment header receives the synced length, with no sync of its own. It costs one more
  dirty page per commit, and turns a flipped byte or a truncated file into an error instead of a shorter log.
- **Recycling.** Trimmed segments are renamed and overwritten, since a sync of a growing file is slower. Each frame's checksum includes
  its segment and offset, so old frames are never valid. The gain was not measured by itself.
- **One block store per stream**, not a file per volume, so a trim needs the same few syncs for 600 volumes as for one.
- **Deleting is slow.** On ext4 with `discard`, removing fragmented files was 23% of a profile of the layout benchmark. A released pin is
  therefore truncated 8 MiB at a time between trims.
- **Repair across trim points.** The first version fetched a span's batches or, if the peer had trimmed any, blocks. The bit-flip test
  found a span that the peer had trimmed in part; a reply now has both.

## The cost per write in a cluster

A profile of the recovery appliances in `bench/run --rate 150000`: maintenance is about 45% of their CPU and the append 12%. Of
maintenance, more than half is the kernel's `pread` of each surviving record and `pwrite` of its block, which miss the CPU's caches on every
page; LZ4 and checksums are an eighth.

| Change | Result |
|---|---|
| Reading 8 table sectors at a time, and finding an open file without the shared mutex | No gain that `layout` can show: 4.0 to 5.8 µs against 3.7 to 5.4, on a shared machine. Kept for pins and parallel reads |
| Spare segments up to half of the log, since freeing and allocating pages was 7% | Not measured by itself |
| These and larger trim steps, which skip more overwritten blocks | 40, 36, 36 µs of recovery CPU per write before, and 37, 35, 33 after ([pins.md](pins.md)) |

A block that is overwritten later in the log cannot be skipped, because the points in between need it. Mapping the replica into memory
would save the system calls, but turns a full disk or a media error into SIGBUS; it was not tried.
