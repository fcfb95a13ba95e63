# A restored recovery site, or its etcd, omits later changes

Found by independent model testers (`restored_recovery_site_omits_changes.py`, `etcd_snapshot_ignores_volume_changes`,
`etcd_snapshot_before_volume_add_blocks_group`, `restored_site_cannot_fail_back`), by reading, and in CI.

## Symptom

| Restored | Result |
|---|---|
| The whole site | With health `ok`, a failover truncated a volume that had grown since the backup, or never ended because a failback had raised the generation. |
| The whole site, which then changes the group without the link | Its revision reached the source site's, so nothing noticed the loss, and the source site dropped the grown size or the added volume. |
| The whole site, which then fails over | It took a generation below the hosts'. They could write over it, and a failback could not reach them. |
| Only etcd, from before a failover | The copies had a later generation than etcd, and started no view. The failed-over writes could not be read. |
| Only etcd, from before a change of volumes | A failover served a removed volume beside newer ones, or a grown one at its old size. An added stream never got a primary. |
| The whole site, from before `group delete` | Status blamed the link. It now names the deletion. |

## Cause

The specification had one owner and was identified by its revision, which a restored etcd uses again. Only the source site had a copy, and
that site is usually lost while a group is failed over.

## Fix

- A specification lists the last revision of each coordinator run that wrote it, so any node can tell whether one includes another.
- Each recovery appliance stores the specifications, and offers one that etcd does not include. The source site does so with each report.
- The coordinator merges them (`spec_merge.h`). A lost failover comes back fenced, with its exclusions, and `failover` serves the streams' heads.
- A primary opens no host's epoch in a generation that its etcd does not serve at the source site. A failover since the restore is
  repeated above the lost generations, at the same URIs.
- A failed-over stream names its term in each request for a grant, since a snapshot from after the failover has an older one.

## Failed attempts

The first fix adopted the source site's specification if its revision was higher and neither side had a workflow. The second let a failover
skip the generations that the streams had seen, which left its revision below the source site's, so the hosts never learned of the failback.
Both are removed. Inferring the lost failover from the streams' summaries would not give the sizes and volumes that were added since the snapshot.

The first merge recorded what it had adopted as new changes. An independent model tester (`second_merge_keeps_stale_specification`) let an appliance
with an older archive start first: its failover then counted as the operator's, and fenced production that had failed back. Adopted changes now keep their revisions.

## Tests

`test_recovery_site_restore.py`, `test_recovery_etcd_restore.py`, `test_recovery_diverged_copies.py`,
`SpecMergeTest`, and the simulation's fault `old_etcd`.

## Cost

One file replacement per appliance and change of a specification, and up to 64 writers of about 15 bytes in each specification. A
specification from before the last 64 writers counts as included. Appliances that all stop within milliseconds of a change may not have stored it.
