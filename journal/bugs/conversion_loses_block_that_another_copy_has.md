# The conversion of an overlay lost a block that another copy had

**Symptom.** An image of 0.5.0 had a different corrupt block on each copy. After the upgrade, one of them was unreadable.

**Cause.** A corrupt block became a lost record. The damaged copies therefore had different logs, and the election discarded one of them.

**Fix.** The overlay's table has each block's checksum. A copy with up to 128 corrupt blocks stores one record per block, and a corrupt block as a damaged record with that checksum.
Its first epoch is a hash of the tables and the overlay version. Damaged copies thus have equal logs, and the journal's repair exchanges the blocks. An intact copy converts as before, and replaces a damaged one.

| Rejected | Why |
|---|---|
| Hashing the checksums on intact copies too | All blocks that end with their own CRC32C have the same checksum, so different data could share a log. The version separates those on damaged copies, except for an unacknowledged write that the version does not count yet. |
| Records of 64 KiB | Two corrupt blocks in one record would lose all 16. |
| No limit on the count | A missing data file would become uncompressed records that the space check does not count, and a journal repairs at most 256. |

**Cost.** Opening a journal verifies only its unindexed segments. In an image above 64 MiB, a backup's block can stay corrupt until the first scrub reaches it. My first test missed that, and stopped the primary too early.

**Second fix.** The logs still differed if the copies had different versions, or if one had a corrupt table sector or more than 128 corrupt blocks. Members differ only by unacknowledged writes, so any member's content of a block is valid.
Before the first view, the elected copy therefore reads its unreadable blocks from the other members, and appends them as ordinary writes. The others are unchanged until that view.

| Rejected | Why |
|---|---|
| Keep the replaced copy, and ask it by checksum | A corrupt table has no checksums, and an outdated block can have an equal one. |
| Exchange blocks before the conversion | Two damaged copies would wait for each other, and it needs a reader of the old format behind a request. |
| Delete the first fix | Every repair would then be reported as `blocks_lost`, because the lost record stays in the log until it is trimmed. That false event remains for the cases of the second fix. |

The blocks of a corrupt table sector that no member has written stay unreadable in that image. They have no data of the image.

**Tests.** `CopiesWithDifferentCorruptBlocksLoseNoBlock`, `DamagedCopiesRepairEveryBatchOfEachOther`, `LargeOverlayUpgradeTest`, `DamagedCopiesOfDifferentVersionsLoseNoBlock`, `CopyWithACorruptTableSectorGetsTheOtherCopysBlocks` and `CopyWithoutAnAcknowledgedWriteSuppliesNoBlock`.
