# An appliance that returns long after a restore offers an abandoned specification (partly open)

Found by an independent model tester (`late_appliance_fences_production`, `late_appliance_restores_removed_volume`).

**Trigger.** A change is made while the link is down. The site is restored from an earlier backup without one appliance, and goes on. That appliance starts later.

| How it showed | Cause | State |
|---|---|---|
| A volume that was removed and trimmed since came back, and the group had no point | The merge added every stream that etcd lacked | Fixed: it adds only those from after the common revision. `StreamThatWasDroppedSinceTheLossDoesNotReturn` |
| A failover that production never saw fenced production. A failover and a failback end that; no data is lost | The merge takes the later generation, however old | Open. `test_late_appliance_with_an_abandoned_failover_does_not_fence_production` is expected to fail |

**Rejected.** Ignoring an offer once the source site has a specification that the offer does not include. That also holds seconds after a restore, when an appliance
with an older archive has started first, and would then discard a failover with acknowledged writes.

**Plan.** Hold such an offer and that appliance's copies, name them in the status, and let `copy declare-lost` discard them.
