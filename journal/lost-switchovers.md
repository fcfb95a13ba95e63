# Restores that lose a switchover

## Problem

A site's appliances and etcd return from a backup, and its hosts keep their disks. If the group has switched sites since, only the hosts know. Nothing read their pair epoch, except that a standby direction took
any earlier activation of a host for a current one. [Three bugs](bugs/restored_site_forgets_switchover.md) followed.

## Options

These were compared by reading, and only the chosen ones were built. [Both directions](../docs/internals/switchover.md#a-restore-that-loses-a-switchover) describes them.

| Question | Chosen | Rejected |
|---|---|---|
| How a restored site learns that its hosts serve | Their source coordinator commits the activation again | A check in `failover` alone. The status and the routing would stay wrong, and `group set-mode` would be refused while synchronous writes wait for the lost site. |
| Whether the remaining standby hosts get that activation | No, they wait for the other site | It has no cut, so a disk that was restored too would be served without any check. |
| When the journal at that site demotes itself | After its source site's first report | At once. The hosts may have missed a switchover back, and the merge of specifications takes a demotion for a failover since the backup, which fences production. |
| What an active direction does if its hosts are standby hosts | It waits until the other direction is active | Demoting itself. If the production hosts are lost, neither direction could then fail over. |
| A failover while the standby hosts are down | Refused after `site recover`, with the options of a [possible restore](possible-restores.md) | Allowing it. The failed-over volumes would end by themselves when those hosts start. |
| The evidence of an activation | The host's stored `active_pair_epoch`, which it now also sets after an accepted takeover | A served generation. A host reports one during a pending takeover too, and a wrong guess activates a standby. |

## What failed

- A host that had refused a fencing specification attached again five times a second, and never reported. It waited for an epoch of its generation, which no attachment gets while the group is fenced.
- The test with three switchovers found [wrong bytes after the failback](bugs/failback_of_standby_trusts_handover.md). It needed the other direction's specification to arrive first, so the test now starts the appliances in that order.
- The host first copied its specification's pair epoch, which can lower its own. `RestartedHostAcknowledgesNothingBeforeItsFirstSession` then showed a write that was acknowledged before the first session. The epoch now only rises.

## Costs and limits

- A standby direction that was demoted after the restore runs an ordinary failback. That writes the backup to the standby disks and leaves a salvage image, before they follow again.
- Hosts of 0.6.0 report no generation, so they restore no activation.
- If the sites are restored from before two switchovers and the production hosts are lost too, `failover` serves the backup, and the directions' epochs should then stay apart until `standby remove --force` and `standby add`. That case was not run.

## Open: a backup from the site's time as production

A model tester restored the site from that time, after a switchover back and the loss of the other site. Its journal is then a standby's, and its hosts are standby hosts of a later epoch, so nothing serves.

Those hosts prove that production has moved to the journal's direction, so the journal could record its activation. That was rejected by reading, and not built. The other site may return from a backup with its standby disks,
and an activation without a cut would make those serve as production. Only an explicit `failover --at` could take that risk, but the command is routed to the other direction. It would serve no more than `image open` does:
points from before the switchover that precedes the backup. `test_site_that_is_restored_to_its_time_as_production_fails_over` shows it.

## What a tester of this change found

| Symptom | Outcome |
|---|---|
| After two lost switchovers and a lost failover, a plain `failover` served the backup, and the newer standby disks were overwritten | The failover is now refused. The adopted direction is fenced, and both guards applied only while the hosts serve. `test_failover_after_lost_switchovers_and_a_lost_failover_needs_a_point` |
| Returning hosts end a failover that was made after the restore | Open, and new with this change. The planner cannot tell that failover from one of the backup, which must end; that needs a record of `site recover`'s generation, which was not built. The change stays, because before it the same restore fenced production, or served both copies. |
| After one lost switchover and a lost failover, the adopted direction has no point | Open, and not attempted. Its hosts stay fenced, so they send none. |
| `standby add` after a restore from before the pairing stops the hosts that serve | Open, and not attempted. |
