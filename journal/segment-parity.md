# A parity sector per segment

## Problem

With 4 KiB writes, every sector of the log has a batch header, which is the only list of the extents that its batch wrote. If the only copy lost such a sector before it was indexed,
every later image was unusable, although all later batches were intact. Two copies with a damaged header each could also fail to repair each other, because a header hides the watermark frames after it.

## Options

| Option | Outcome |
|---|---|
| Resynchronize on the next valid header, and mark the hole as lost | The scan already resynchronizes. But the hole has unknown extents, so every block that was not written later would be lost. |
| Guess the damaged header from the requester's last one | It needs an intact length and a peer, so it does not help the only copy. |
| Store the headers twice | Not built. It needs a write to a second region before each sync, and up to 4% of the space. The sector's data stays lost. |
| Parity after the last frame, or in a file of its own | Neither needs a new version. The first is overwritten by each commit, so it cannot be amortized. The second costs a descriptor per journal, and no sync covers it. |
| **One parity sector in the prologue** | Chosen. It restores headers and data, in indexed segments too. It is segment version 4. |

## Design

The writer keeps the XOR of the frames' sectors in memory. Like `durable_end_offset`, it is stored after a sync and becomes durable with the next one, so it never covers a torn write.
The XOR of the stored parity and of the file is the error of the damaged sector. The first invalid frame or record gives the candidate sectors. A correction is written only
if every frame that it touches then passes its checksums, so a stale parity or a second damaged sector cannot give wrong bytes.

One case needed care: after a truncation, the old parity could restore a discarded batch, whose checksums are valid at that offset. So the parity shrinks before the log does.

A peer is asked first, because it reads one span and the parity needs the whole segment.

## Cost

| | |
|---|---|
| CPU | The XOR loop alone ran at 39 GB/s from the cache and 23 GB/s from memory, on one core. That is 3 to 4% of a core per GB/s. |
| Space | 4 KiB per segment |
| Writes | 4 KiB per MiB, per segment, and per 2 s with a commit. No sync is added. |
| Writes of a stream's only member | 4 KiB per commit, next to the header's sector |

Storing it with every commit on every copy was rejected by count: 140 copies with 25 commits/s would write 14 MB/s more per appliance.

## Limits

It restores one sector per segment. Segments of version 3, segments with punched holes and the data files of compaction have no usable parity. With two members, the last MiB or 2 s before a crash depend on the other copy.
After a power loss, so does the last commit.

## Tests

`SegmentParityTest`, in the journal's and the recovery site's unit tests, and `SmallSegmentParityTest`. Half of the journal's randomized tests use each segment version.
