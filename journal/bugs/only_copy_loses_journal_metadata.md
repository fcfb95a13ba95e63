# Open: the only copy does not open with a damaged manifest or first segment header

Found by reading.

**Symptom.** After a restart, no point is served. The files stay until `copy declare-lost`, which gives up the history.

**Cause.** Both are stored once. The manifest alone has the floor, the pins and the trimmed reverts, and tells current layers from obsolete ones. The first segment's
header precedes the only summary from which its batches can be replayed. Scrubbing rewrites a damaged manifest, but only while the copy is open.

**Test.** `OnlyCopyMetadataTest`, which expects the failure.
