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

## Limits

An unopened copy has no index that tells how the lost frames were encoded, so it cannot use batches that the peer has re-encoded. Nothing confirms its very last batch if both of that batch's checksums are gone.
In both cases it suffices that the other copy can be repaired from this one. Two damaged halves of one batch are not combined.

## Tests

`UnopenedCopiesRepairEachOtherExactly` (100 pairs of lost sectors), `HeaderRepairTest` and `CopiesThatBothFailToOpenRepairEachOther`.
