# A volume that has moved to a later group blocks the failback of a restored site

Found by an independent model tester (`moved_volume_blocks_failback_of_restored_site`).

**How it showed.** A restored recovery site failed over a group with a volume that had since moved to another group. Its host refused the failback,
`volume remove` was refused until the failback, and the other group was unknown at the recovery site.

**Cause.** A failover since the restore keeps its volumes in the merge, because applications may be using them.

**Fix.** While the host reports that the volume belongs to another stream, `volume remove` works on the failed-over group, and holds the volume's
content. Removing it in the merge would end its export without a warning.

**Test.** `test_volume_that_has_moved_to_another_group_is_removed_before_the_failback`. **Cost.** None.
