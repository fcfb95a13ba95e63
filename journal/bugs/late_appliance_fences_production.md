# An appliance that returns long after a restore applies what the site has abandoned

Found by an independent model tester (`late_appliance_fences_production`, `late_appliance_restores_removed_volume`), and the last two rows by reading.

**Trigger.** A change is made while the link is down. The site is restored from an earlier backup without one appliance, and goes on. That appliance starts later.

| How it showed | Cause | Test |
|---|---|---|
| A volume that was removed and trimmed since came back, and the group had no point | The merge added every stream that etcd lacked. It now adds only those from after the common revision. | `StreamThatWasDroppedSinceTheLossDoesNotReturn` |
| A failover that production never saw fenced production | The merge takes the later generation, however old | `test_late_appliance_with_an_abandoned_failover_does_not_fence_production` |
| An old `retention` or `volume remove` was applied | The merge assumes that the hosts follow the lost specification | `test_late_appliance_applies_no_abandoned_setting_or_removal` |
| Without any such change, the late copy replaced the running one, and the points since the restore were lost | A later view than etcd's always won | `LateCopyWithALaterViewDoesNotReplaceTheCopyOfARestoredSite` |

**Fix.** A copy that has acted on a lost specification does not run before the merge. So if every stream runs, and the source site has no change that etcd
lacks, the group has continued without it. The appliance then offers nothing, renames its copies of the group, and records an event. It deletes nothing.
A copy with a later view does the same if [another has diverged](late_copy_overwrites_failed_over_volume.md). A failed-over group needs no answer of the source site
(`test_late_appliance_changes_no_failed_over_group`). A stream that is down has continued if its checkpoint is newer than etcd's specification, and that was written since the restore.

**Rejected.** Ignoring an offer once the source site has a specification that the offer does not include. That also holds seconds after a restore, when an appliance
with an older archive has started first, and would then discard a failover with acknowledged writes. Holding the offer until the operator decides needs a stored
decision and two commands, and leaves the group degraded meanwhile.

**Cost.** While the link is down, such an appliance runs no copy of the group. The renamed copies take space until the operator deletes them.

**Later fix.** While a stream was down, etcd could lack the evidence that the group had continued, and the late changes were still merged.
[`site recover`](restored_etcd_decides_without_witnesses.md) replaced that inference. The test is `test_late_appliance_does_not_fence_production_while_a_stream_is_down`.

**Later.** `StreamThatWasDroppedSinceTheLossDoesNotReturn` no longer exists.
