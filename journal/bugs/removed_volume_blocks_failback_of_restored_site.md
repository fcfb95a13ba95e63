# A volume that was removed since the backup blocked the failback of a restored site

**Symptom.** `failback` was refused until `volume remove` was repeated, and `volume remove` was refused until the failback.

**Cause.** A host never protects a volume again under the identifiers with which it has released it. `prevents_failback` permitted the removal from a failed-over group
only for [a volume of another stream](moved_volume_blocks_failback_of_restored_site.md).

**Fix.** It accepts both problems. The removal holds the failed-over content in a bookmark, and leaves the host's volume unchanged.

**Test.** `test_volume_that_was_removed_since_the_backup_is_removed_again_before_the_failback`.
