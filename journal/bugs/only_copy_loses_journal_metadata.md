# The only copy did not open with a damaged manifest or segment header

Found by reading.

**Symptom.** After a restart, no point was served. The files stayed until `copy declare-lost`, which gave up the history.

**Cause.** The manifest, its pages, each layer's file list and each segment's header and summary were stored once.

**Fix.** Each is stored twice: the first two in a second file, and the others in the next sector. A segment's first sector, which every commit rewrites, no longer holds frames.
The duplicate header lacks the durable end, so with it any invalid frame before the last valid one counts as damage.

**Rejected.** Keeping only the first segment's summary in the manifest leaves the other unindexed segments exposed, and makes a trim depend on reading a header.

**Tests.** `OnlyCopyMetadataTest`, `RestoresMetadataFromItsDuplicateAndRefusesDamageOfBoth`, `LossOfTheFirstSectorOfEverySegmentLosesNothing`.

**Cost.** A change of the manifest takes four syncs instead of two; an append takes none more. A segment and a layer grow by about 4 KiB. Segments of earlier versions keep their single header until they are trimmed.
That cannot be fixed afterwards: the sector of such a header also has the segment's first batches, which nothing else stores.
