# A rollback derived the other direction's image from the specification

**Symptom.** A model acting as tester found two rollbacks that succeeded with wrong data.

1. After `archive import` of a reverse direction and `standby add`, a rollback to an imported point filled the volumes with zeros.
2. After a failover with `--exclude-host`, a failback and a switchover, a rollback to a point of that failover also overwrote the excluded volumes.

**Cause.** `is_paired_point` used only the parity of the pair epoch, so the hosts read an imported point from the new, empty reverse direction. `list_images_by_identity` took a point's
streams from the specification, which does not record exclusions.

**Fix.** The other direction's coordinator answers `ResolvePairedPoint` with the streams of its `ImageCut`. A point in one of a direction's former archives is that direction's own.

That fix looked only at the active direction's archives. After another switchover, the reverse direction took the imported point for its own, and refused the rollback
with `point_not_offered`. `is_paired_point` now checks both specifications, once, and the later steps use the resolved target.

**Tests.** `test_rollback_restores_an_imported_point_of_a_reverse_direction` and `test_rollback_to_a_point_of_the_other_direction_keeps_an_excluded_volume`.
