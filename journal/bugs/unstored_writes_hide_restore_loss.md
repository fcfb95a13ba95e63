# Source appliances that stopped before a restore forgot its lost writes

Found by a tester (a model), in the fix for [a host that was down since the backup](restore_loss_unknown_to_idle_host.md).

**Symptom.** host0 was down from before a backup of the recovery site. host1 wrote A synchronously, and went down 8 s later. The source appliances stopped, and then the recovery site was restored.
host0 returned and wrote B. A failover had B without A, and no warning.

**Cause.** The source coordinator stored `write_gsns` every 30 s and after a failed exchange. That assumed that it outlives the recovery site.

**Fix.** It stores them when they advance, at most once per second times the pacing factor. This replaces the commit after a failed exchange.
One stored write that is newer than the backup suffices, on any stream, because any recorded loss ends the final cut at the last offered point.

**Cost.** Up to one etcd commit per second for each writing group that has had a sync session, with about 25 bytes per stream. No write waits for it. Its effect on throughput was not measured.

**Test.** `test_source_appliances_that_stop_before_a_restore_know_of_its_lost_writes`. Its cases `stopped` and `crashed` failed before the fix.

## No write since the backup was stored

The record trails the acknowledgement, by a report interval or the rate limit, and for as long as the source etcd is down. The case `unstored` therefore still failed.
[`site recover` now records that the disks may be restored](../possible-restores.md), which needs no such record.

| Rejected by reasoning | Why |
|---|---|
| Store before the acknowledgement | Synchronous writes would wait for the source etcd, and stop without it. |
| Store on SIGTERM too | It does not cover a crash. |
| Store the streams' watermarks, and assume a loss if one is reported lower | It misses a backup that is newer than the record. |
