# `site recover` revoked an image whose child stream was being created

**Symptom.** A disk error interrupted the creation of a sole member's child stream, and then etcd was lost. `site recover` revoked the image, although it had lost no write (`random` 51008630).

**Cause.** The import added a checkpoint, which marks a stream as served. [The exception for new streams](site_recover_blocks_new_stream.md) excluded child streams.

**Fix.** The exception includes them, and a child's first checkpoint makes every appliance save the catalog.

**Rejected.** With the exception alone, a written child that had lost its state file counted as new, and its image was not revoked.

**Second fix.** That remained possible if etcd was lost before any appliance had saved the checkpoint, which usually takes under 50 ms. An interrupted creation leaves no state file either, but it writes
that file before the first batch. So an appliance reports a directory without a state file whose journal has a batch, and the import counts that stream as served.
It has its own field: reported as a copy, the remains of an interrupted deletion would make the catalogs look diverged.

**Limit.** If the child's whole directory is lost in that interval, no evidence remains. A fix must delay the first write's acknowledgement until a catalog has the checkpoint, so that failing catalog writes block the image.
Conversely, a crash between the creation and the first write of the state file leaves it empty. That counts as a corrupt copy, so `site recover` revokes the image although no write was acknowledged.

**Test.** `SoleChildRecoveryTest`. Its `MissingDirectoryRevokesTheImageBeforeItsCheckpointIsSaved` is an expected failure, in which failing writes of the catalog extend that interval. So is `CreationThatLeftAnEmptyStateFileKeepsTheImage`.
