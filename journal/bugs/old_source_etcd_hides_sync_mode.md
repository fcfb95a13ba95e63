# A restored or emptied source etcd lost the mode, a cancellation or a deletion

Found by independent model testers.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `old_source_etcd_hides_sync_mode`, `restored_source_etcd_ignores_mode` | Status said `async` while the hosts were synchronous, and `set-mode async` released nothing | The mode was repaired only at an attachment, and running hosts never attached again | Every report carries what the host knows. If that exceeds a confirmed mirror, the host attaches again. The recovery site's revision repairs the mode too. |
| `source_etcd_loss_reverts_mode` | A confirmed change to `async` was undone | A repair could only select `sync` | The mode of the highest revision wins. `async` is committed only after every host has left its session, so it is safe to adopt. |
| `emptied_source_etcd_resumes_cancelled_failover` | A cancelled planned failover ran | The cancellation was only in etcd | The hosts store it. |
| `deleted_group_blocks_returning_host` | A host of a deleted group held its writes for ever | Only local tombstones released hosts | The recovery site's tombstones do too, and so does a name that both sites give to another group. |
| `replaced_source_etcd_accepts_late_mode_change` | A late request undid a later command | The old cluster's revision exceeded the new one's | A base revision names its cluster, and one from another cluster or from the future is a conflict. |

The first three are one mechanism, `source/ordering_repair.h`. The suggestion to start a new ordering record as cancelled was rejected: if the lost
record had confirmed the write stop, hosts would resume while the recovery site completes the failover.

**Tests.** `test_source_etcd_loss.py`.

**Cost.** A running host takes a new epoch after a restore of etcd, which leaves a short gap.
