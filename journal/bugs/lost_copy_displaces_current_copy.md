# After a restore of etcd, a copy that was declared lost replaces the current one

Found by an independent model tester. A regression of [an earlier fix](late_copy_overwrites_failed_over_volume.md).

**Symptom.** A copy was declared lost, the other was salvaged, and later only etcd was restored. When both started, the salvaged copy was abandoned with its flushed writes.

**Cause.** A member's committed epoch that a later view lacks was taken as proof of a site restore. A salvage also omits such an epoch, and only etcd recorded salvages.

**Fix.** A copy's state stores the view of the last salvage and the epoch that it gave up. A member in that epoch follows the salvaged copy. An unreconciled member causes
an abandonment only if no salvage follows its view. Otherwise the stream waits, and the status names the remedy.

**Tests.** `test_lost_copy_does_not_replace_the_salvaged_copy_after_an_etcd_restore`, `test_operator_chooses_between_a_salvaged_copy_and_a_restored_copy`.

**Cost.** Two additive fields in `StoredCopyState`. Only the salvaged copy knows the lost epoch, and only that of its last salvage. So the stream can also wait
with a third copy, after two salvages, or with a state from an older version.
