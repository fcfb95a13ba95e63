# The limits that remain on hosts

## Problem

The earlier entries had left cases of hosts' bugs open in a sentence each, without a test or a line among the known issues. A model went through those entries, and wrote the missing tests.

## Open, with an expected failure

| Case | Why it stays |
|---|---|
| An old disk that differs only in marked regions | [A proof](bugs/old_disk_replicated_async.md#why-a-case-remains) |
| The same after a stop with a large backlog | [A stop cannot read it all](bugs/old_disk_after_large_backlog.md) |
| The same inside a synchronous repair by `verify` | [A differing block has two explanations](bugs/sync_repair_erases_grown_part.md#cost). Storing the extents instead of their bounds would narrow it, and was not built. |
| An old disk soon after a power loss | [An attempt and a proof](bugs/old_disk_withdraws_earlier_provisional_points.md) |
| An exact clone | [It sends what the host sends after a power loss](bugs/cloned_host_replaces_running_host.md) |
| A host's snapshot that reaches no appliance | [Nothing else has a record](bugs/returned_disk_accepts_client_of_old_disk.md) |
| A restored source etcd without a witness | [Likewise](bugs/old_source_etcd_covers_dead_host.md) |
| A restarted forwarder | [An attempt and a proof](bugs/daemonized_client_overwrites_restore.md#open-a-restarted-forwarder) |
| An unreported foreign write | [Six means were tried or examined](bugs/bypassing_write_is_in_no_image.md) |
| A foreign write that a synchronous repair undoes | [An attempt and a proof](bugs/synchronous_repair_overwrites_mismatch.md) |
| A foreign writer during a failback | [It can write after any copy](bugs/prepared_failback_keeps_foreign_write.md) |
| An unprotected member of an md array | Tidemark has no history of that member, and [hiding it](device-identity.md) would also hide one that is rightly newer. |
| A volume that goes missing during a synchronous resync | [An attempt and a proof](bugs/missing_volume_blocks_synchronous_host.md#what-remains) |
| A state file that hangs at a stop | [An attempt and a proof](bugs/hung_volume_blocks_start.md) |
| State files on NFS or FUSE | [An attempt and a proof](bugs/evicted_page_refuses_clients.md) |
| A growth on Linux 6.12 | [A proof](bugs/growth_deadlocks_reconnection.md#why-a-window-stays-open) |
| Parallel TCP writers | [A server cannot tell them from a delayed close](bugs/closed_tcp_write_overwrites_later_write.md) |
| A first read without etcd | [Serving it was tried, and lost the client's record](bugs/unrecorded_reader_overwrites_later_failover.md) |
| A salvage image per restart in a failback | [Proving each block saved was tried, and lost a disk](bugs/failback_overwrites_replaced_disk.md) |
| The points of a synchronous `rollback --volume` | It needs [a revert record per volume](points-during-partial-rollback.md), which was not attempted. |

[Many attached devices](bugs/many_devices_resend_late.md) have a failed attempt, and only a benchmark. What they miss is a time, and no count is known to explain it.

## Refusals that lose nothing

Each names its cause and what ends it, so they are not listed as known issues.

| Case | The way forward |
|---|---|
| [A restored source etcd cancels a rollback](bugs/restored_etcd_cancels_overwriting_rollback.md) whose host is down | `volume accept --keep recovery`, and the rollback again |
| A current disk is refused after [two other disks](bugs/absent_disk_discards_write_log.md), or [the loss of the data directory while it was absent](bugs/missing_volume_blocks_synchronous_host.md) | `volume accept` |
| [A forced detach beside a paused splitter](bugs/forced_detach_hangs_on_paused_splitter.md) | Resume or end the splitter. |
| [Both sites are restored to before a removal](bugs/restored_source_etcd_refuses_removed_volume.md) | `volume remove` again |
