# A switchover served a backup's blocks after the failback of a standby

Found by a new test of [restores that lose a switchover](../lost-switchovers.md).

**Symptom.** The production site's appliances were restored from before its switchover, and the other site's were not. The next switchover served old blocks, without a warning.

**Cause.** The restored direction was demoted, and its failback made the standby disks equal to its own streams, which were the backup. A host that had finished a failback assumed that its disks equalled the handover,
and copied only the changes since.

**Fix.** Such a host compares its disks. That costs one local read of them when a site returns after an unplanned switchover with a complete replica. The other cases compared them already.

**Test.** `test_restored_site_does_not_fail_over_beside_its_production_hosts`.
