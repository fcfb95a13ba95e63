# Lost groups and restored sites

Model testers showed eight failures after a loss of the recovery etcd or a restore from a backup. The options below were compared by reading; only the chosen
ones were built, and none was benchmarked.

## A group that a new etcd cluster lacks

| Option | Result |
|---|---|
| Refuse a new cluster like an old snapshot | A running appliance would keep its mirror and its exports. But members that start before their disks are mounted would need a command, and an empty appliance would still accept the cluster. |
| `group create --force` | A second way to discard a group, which would need the lock's and the deletion's guards. `site recover` and `group delete` already have them. |
| Mark the list as unconfirmed | One outdated catalog would block `failover --all` for every group. |
| **One predicate over the catalogs** | The list has the group as `unknown`, so `--all` fails for it alone, and `apply` and `group export` fail, without a change of the client. |

The predicate needs an end. A catalog that `site recover` has seen and skipped, because no copy remains, no longer counts. Nor does one from the current cluster:
the appliance would have refused that cluster, so the group was deleted and its tombstone has expired.

Any lost group blocks the creation of every group, because the first group in a new cluster makes the appliances overwrite their site files, with the roster and the tombstones.

An empty disk knows no peers, so the source site's placement names the appliances that must answer. A site epoch above 0 was not enough as the operator's consent:
`site recover` on the empty appliance alone would have given it. So that command requires the same appliances, and records those that it omits.
If every disk is unmounted and etcd is empty, the site cannot be told from a rebuilt one.

## Synchronous sessions across a restore

A whole restore is consistent in itself, so `site recover` cannot tell it from a loss of etcd alone.

| Option | Result |
|---|---|
| `site recover` ends the open sessions | After a loss of etcd alone, a failover would omit acknowledged writes while any host is down. |
| A new revision that acknowledges nothing until every stream has it | Synchronous writes would wait for a host that is down, also after a loss of etcd alone. |
| The host reports through the source coordinator | Nothing orders the report before the new session's batches. |
| **A flag on the host's first batch** | It is ordered and replicated with the data, and 0.6.0 ignores it. |

The gap reason `COPY_CHANGE` could not serve as the flag: harmless events use it too, and later reasons overwrite it. A host that was stopped since the backup has
lost no batch, so it also compares the journal with the last offered point that it has received. A host that has committed nothing since the backup can still lack evidence,
so [the source coordinator reports the loss too](bugs/restore_loss_unknown_to_idle_host.md).

## Both sites restored

Raising the revision in `site recover` would let a host repeat a rollback that the backup still has in progress, and would not raise the generation. The coordinator
instead adopts what the hosts report, and only while no workflow is stored. It leaves another pair epoch to the operator, and treats a fenced host as a lost failover.
