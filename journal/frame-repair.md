# Repairing frames from a copy that cannot vouch for them

## Problem

A damaged batch header was repaired from a whole span of a current copy, or from a peer's prefix up to a frame that both had. That failed when both copies were
damaged and restarted, when the damage was in adjacent batches, and when the peer's own damage came first. The history was then thinned or cut, although every batch was intact on some disk.

An outdated or unopened peer can have uncommitted batches, so the receiver must check what it gets.

## Options

| Option | Outcome |
|---|---|
| Open a journal with a hole, and repair it like any other | Not built. The summary is a function of every batch, so each reader of it would need a rule for the hole. |
| Frames that repeat the previous header | Not built. It changes the append path and helps only new segments, and one sector holds both copies of a small batch's header. |
| Copy the peer's bytes at the same offset | The copies' segment boundaries and encodings differ. |
| **Re-encode the peer's batches, and confirm them with the local bytes** | Chosen. No stored format changes. |

## Design

Frames already verify themselves: the checksum covers the segment and the offset. So a scan resumes at the next batch magic whose checksum matches, and a peer sends every
intact batch of the requested range. The receiver encodes them from its last valid frame on, and writes them up to the last one that has any of these:

- its frame or batch checksum is still stored at that offset;
- a valid frame of the same epoch follows it exactly;
- it ends an open journal's span at the known offset and position.

The last two rest on the rule that a catch-up uses: logs that share a batch of an epoch, other than the one that opens it, are equal up to that batch.

## Batches that are damaged in both copies

A peer also sends its damaged frames as they are stored, with the position of the batch before them. The receiver aligns them at its own frame of that position. For a header and for each record,
it tries either copy's bytes, and then a prefix of one with the rest of the other, until the checksum matches. A record that neither has keeps its damage, so it is lost alone, and the log after it opens.

At most 1,024 splices are tried in each direction, and 1,023 [other combinations](bugs/interleaved_damage_is_not_combined.md) for a record, so a wrong one passes its CRC with a probability under 10^-6 per alignment. Sending only batches with intact headers was the first design. It left a copy that
had accepted a record's loss beside an unopened one that had those bytes.

An unopened copy has no index that tells how its lost frames were encoded. A segment is indexed in the step that re-encodes it, so an unindexed one has the source site's encoding, which is a function of the
data and one of two codecs. The receiver tries both. Rewriting the whole segment with the peer's encoding was not built: the offsets of its other damage would change, and with them the checksums that confirm its repair.

## Limits

Nothing confirms a copy's very last batch if both of that batch's checksums are gone. That loses nothing, because the peer has the batch and is repaired from this copy.
The same holds for a copy that crashed between re-encoding a segment and indexing it. Damaged halves are combined only if both copies store the batch in one encoding, and only in the log.

## Tests

`UnopenedCopiesRepairEachOtherExactly` (100 pairs of lost sectors), `DamagedHalvesTest`, `DamagedRunsTest`, `HeaderRepairTest` and `CopiesThatBothFailToOpenRepairEachOther`.
