# The last volume blocks the failback of a restored site

Found by an independent model tester, in every run.

**Symptom.** After a backup of the recovery site, a volume is added and the group's only other volume is removed. The site is restored, and fails over without the source site.
`failback` then asks for `volume remove`, which answers "is the last protected volume; use `group delete`". The group has the only replica of the failed-over writes.

**Cause.** [The fix for released volumes](removed_volume_blocks_failback_of_restored_site.md) permits their removal, but a group must keep one volume. The host still refuses to protect a volume again
under the identifiers with which it has released it (`has_left`).

**Fix.** If the host reports that problem for the group's only volume, the failback names it in `Restore.reclaimed_volume_id`, and the host protects it again. It is saved and overwritten like any other.
Taking back every released volume was rejected: the operator may have given it another use, and can remove it instead.

**Test.** `test_group_whose_only_volume_was_replaced_since_the_backup_fails_back`.
