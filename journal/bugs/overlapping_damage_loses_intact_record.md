# Overlapping records that are corrupt in different copies lose a block

Found by the simulation's fault `double_damage`.

**How it showed.** Each copy had other corrupt records, and every record was intact in one of them. One was still marked as lost.

**Cause.** Below the floor, a record is repaired from the peer's image of its extent, which includes the later records that overlap it. If one of
those was corrupt on the peer, it answered that it lacked the data. It asked to wait only for damage in earlier records, the bases of deltas.

**Fix.** The peer asks to wait for any overlapping damage other than that of the requested record. Since the dependencies now run both ways, a
repair that waits lets the copy's other records go first. Damage elsewhere in the span no longer replaces the image by a read that fails the record's checksum.

**Test.** `CopiesWithOverlappingCorruptRecordsRepairEachOther`. **Cost.** None.
