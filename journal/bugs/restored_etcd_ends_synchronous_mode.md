# Two regressions in the repair of a restored source etcd

Found by an independent model tester of [that repair](old_source_etcd_hides_sync_mode.md), before its release.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `restored_etcd_ends_synchronous_mode` | A synchronous group became asynchronous for good, with health `ok`, and a failover lost a write | A host that was stopped during `set-mode sync` still remembered `async`. Its repair used the revision that the lost etcd had given to `sync`, so the recovery site's record did not count as newer. | A host that was detached cannot end synchronous mode. A running or crashed one can, because no change to `sync` succeeds without its session. The recovery site's `sync` also wins at an equal revision. |
| `old_abort_cancels_next_rollback` | A returning host cancelled an unrelated rollback | Its record did not say which write stop was aborted | It stores the specification's revision, and the ordering record stores where the last write stop ended. |

I had seen both cases while designing the repair, and misjudged the first as impossible and the second as too rare.

**Tests.** `test_source_etcd_loss.py`.

**Cost.** If every host was stopped and the link is down, a lost change to `async` must be repeated.

## A third: the restore during an exchange

`restored_source_etcd_ignores_mode` failed once in 12 runs of the repaired build: the group became asynchronous, with health `ok`. That run's logs were not kept, so the
cause is from reading. If the mirror loads the restored etcd while an exchange is in flight, the reply has no specification. The repair then paired the recovery
site's mode revision with the mode of the old specification. It now waits for the next exchange. The scenario `etcd_restore_during_exchange` forces this order: 8 of 8 seeds end in `async` without the fix.

## A fourth: a reused assignment version

In 9 of 32 further runs of that script, a host never began its session, and writes waited. The repair had got the same etcd revision as the lost change, so the host
took the assignment for one that it had. A host with the current version and an older mode revision now attaches again. Then 20 of 20 runs ended in `sync`.
The scenario `reused_assignment_version` builds that state: 8 of 8 seeds stay `sync_pending` without the fix.
