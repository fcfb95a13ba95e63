# After a power loss, a damaged batch header could not be repaired

Found by the simulation, once it damaged batch headers of two copies.

**Symptom.** Both copies asked for a rebuild, and the history was thinned, although each batch was intact in one of them.

**Cause.** A segment's footer was not synced, because a scan can rebuild it. A damaged header stops that scan, and a repair needs the footer's spans.

**Fix.** Indexing syncs the footer.

**Test.** `RepairsABatchHeaderAfterAPowerLoss`.

**Cost.** One sync per sealed segment, outside the append path. A copy with both a corrupt footer and a corrupt header in one segment is still rebuilt.
