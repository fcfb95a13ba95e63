# `site recover` revoked an image whose child stream was being created

**Symptom.** A disk error interrupted the creation of a sole member's child stream, and then etcd was lost. `site recover` revoked the image, although it had lost no write (`random` 51008630).

**Cause.** The import added a checkpoint, which marks a stream as served. [The exception for new streams](site_recover_blocks_new_stream.md) excluded child streams.

**Fix.** The exception includes them, and a child's first checkpoint makes every appliance save the catalog.

**Rejected.** With the exception alone, a written child that had lost its state file counted as new, and its image was not revoked.

**Limit.** That remains possible if etcd is lost before any appliance has saved the checkpoint, which usually takes under 50 ms, and the only copy also loses its state file.
An interrupted creation leaves no state file either, so the import cannot tell the two apart.

**Test.** `SoleChildRecoveryTest`. Its `MissingStateFileRevokesTheImageBeforeItsCheckpointIsSaved` is an expected failure, in which failing writes of the catalog extend that interval.
