# A damaged manifest made an intact record count as lost

Found by an independent model tester.

**Symptom.** With a corrupt record on the primary, a backup that started with a damaged manifest was rebuilt, and `blocks_lost` followed.

**Cause.** Every corruption error of an unopened copy counted as the absence of the record.

**Fix.** A copy whose state file or metadata cannot be loaded answers that it is unavailable. The manifest also has [a duplicate](only_copy_loses_journal_metadata.md).

**Test.** `CopyWithoutAnIntactManifestIsAwaited`.

**Both manifests.** Such a copy searches its segments for the record, whose checksum the requester verifies (`CopyWithoutAnIntactManifestSuppliesTheBlock`). Only the manifest tells what the files of compaction
hold, so for a record in those the repair and the rebuild still wait for `copy declare-lost`, which the status names.
