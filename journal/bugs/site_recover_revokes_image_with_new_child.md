# `site recover` revoked an image whose child stream was being created

**Symptom.** A disk error interrupted the creation of a sole member's child stream, and then etcd was lost. `site recover` revoked the image, although it had lost no write (`random` 51008630).

**Cause.** The import added a checkpoint, which marks a stream as served. [The exception for new streams](site_recover_blocks_new_stream.md) excluded child streams.

**Fix.** The exception includes them, and a child's first checkpoint makes every appliance save the catalog.

**Rejected.** With the exception alone, a written child that had lost its state file counted as new, and its image was not revoked.

**Second fix.** That remained possible if etcd was lost before any appliance had saved the checkpoint, which usually takes under 50 ms. An interrupted creation leaves no state file either, but it writes
that file before the first batch. So an appliance reports a directory without a state file whose journal has a batch, and the import counts that stream as served.
It has its own field: reported as a copy, the remains of an interrupted deletion would make the catalogs look diverged.

**Third fix.** If the child's whole directory was lost in that interval, no evidence remained. The first write now waits until the primary's catalog file has the checkpoint.
A corrupt state file beside a journal without a batch then needs no caution, and counts as an interrupted creation. It used to revoke the image although no write was acknowledged.

**Cost.** An image's first write to each stream waits for one save of the catalog, and fails while the catalog cannot be written.

**Test.** `SoleChildRecoveryTest`.
