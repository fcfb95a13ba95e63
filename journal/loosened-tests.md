# The tests that were loosened up to 0.6.0

## Problem

[The reviews of changed tests](changed-tests.md) left 25 tests, or groups of tests, looser than they had been. Each could hide a bug.
So each was compared with the code of 0.7.0, and restored where the stricter check passes reliably and asserts nothing about speed.

## Verdicts

The verdicts are model-labelled, by a model that wrote none of these tests. They come from reading, except where a run is named.

| Test | What was loosened | Verdict |
|---|---|---|
| `LongestIntactPrefixContinuesTheStream` | A repair made both prefixes equal. | **Restored.** Repair requests are dropped, and each copy has the shorter prefix once. It fails if the poll takes the first prefix instead of the longest. |
| `RefusesUnknownVersionInEachKindOfFile` | It skipped the formats with duplicates. | **Restored** for all four formats, with intact duplicates, and for a layer. |
| The simulation's `old_etcd` | It skips its fault if the catalogs are not saved within 10 s. | **Restored.** After a skip, they must be saved within a minute of the last fault. If appliances stop saving, `lost_volume_expiry` fails. With the check made unconditional, it passed 720 seeds of `random`, `operator_sequence`, `archive` and `random_standby`. |
| The simulation's `request_switchover` | It always sends a base revision. | **Hid [a bug](bugs/abandoned_request_reads_late_revision.md)**, which `test_abandoned_request_does_not_follow_a_later_command` now shows on real processes. The simulation keeps the revision, because only a rare seed would fail without it. |
| `transfer_queue_test` and three others; `RebuildLoadTest` | They were deleted with their mechanisms; an append may take 500 ms instead of 20 ms. | **Restored** for `backfill_slots`: `EachBackfillMessageTakesOneSlotOfTheAppliance` fails if a message takes no slot. The bound of 20 ms was already back in `ReturnOfASlowBackupDelaysNoAppend`, for [a known bug](bugs/slow_copy_delays_appends.md). |
| `filter_entries`, and the harness's retries and skips | A misspelled field gave an empty list. A boot, a click and `check_bookmark` are repeated. Two checks are skipped with ASan and UBSan. | **Restored** for `filter_entries`: a field that no entry has raises `KeyError`. The repetitions excuse no wrong answer. Not restored: they hide a control that moves during a poll, and the skip hides a memory error at the descriptor limit. |
| The workflows of `tools/faults` | It read only the oldest new undo bookmark. It always confirms stopped clients, accepts points that open in temporary gaps, and suspends the archive's faults while healing. | **Restored** for the bookmark that a repeated rollback returns: it must hold the target or the overwritten writes, which `test_undo_bookmark_of_a_repeated_rollback_is_checked` falsifies. `test_lost_clients.py` covers needless refusals of clients without random faults; under them, those stay hidden. The other two hide nothing: such a point must be a consistent cut, and the archive's faults run in every other phase. |
| The `start_cluster` fixture | A `grant_timeout` of 1 s instead of 70 ms | Hides nothing now: 1 s is the default, and the fixture sets none. `test_write_that_reaches_grant_timeout_leaves_one_gap` covers an unnumbered write, and the simulation's even seeds combine 70 ms with the other features. |
| `test_restore_without_site_recover_exports_no_lost_history` | It waits for the archive to resume. | Covered: `test_number_that_was_reused_without_an_upload_exports_no_lost_history` checks the time before that, as an expected failure. |
| The simulation's `operator_sequence` | It accepts an asynchronous host's old file, and ends its faults after 15 minutes. | The old file is outside the [fault model](../docs/fault-model.md), and `test_old_snapshot.py` requires its hold and its report. Hides a failback that never ends under endless power losses; not restored, since progress is promised only after faults. |
| The simulation's `roll_back`, `drain_appliance` and `stale_sync_tail` | The operator accepts a volume, undoes drains, or declares a loss. | The first and the last hide nothing: each needs the product's own message and its documented cause, and the content is still checked. `lost_rollback_phase` forces the first. `drain_appliance` hides a drain that returns after `site recover` although its undo was saved; not restored, since the model does not track which undo was saved. |
| The simulation's `add_second_group` | At least 512 KiB of buffer at a round trip of 200 ms | Hides two groups under a sustained overload with a buffer of 128 KiB; not restored, since the checks require points and a bounded lag. `uneven_catch_up` and `trimmed_catch_up` cover a backlog that competes with trimming. |
| The simulation's `record_host_crash`, `check_application_bookmark`, `many_hosts` and `archive` | Exceptions for an unflushed write, a failed bookmark, requests at a stop and a damaged archive | The first hides nothing that is promised: it applies only to a power loss during a switchover, and flushed writes must survive. A failed bookmark's offered point is still checked, but the reason "low on disk space" is trusted, which hides a false one. The last two are as reviewed before. Not restored. |
| The simulation's `replace_disk` and `failover_readiness`; `SimulatedRuntime` | No disk from before an accepted snapshot; unconfirmed answers are skipped; always saturated | `replace_disk` has lost its exception. Not restored: the others hide a late first confirmed readiness, and faults during a large batch that is written inline. That batch differs from a small one only in the call that submits it. |
| `--scenario all` | An unreached probe fails only with `--probes`. | Hides unreached code; not restored. The 200 seeds of CI cannot reach every probe, and every run prints the unreached ones. |
| The final sweep of 0.6.0 | 44,000 of its 100,000 seeds were `control_race`. | Hides rare bugs with disk faults, archives and standby hosts; not repeated here. The documented command uses `--scenario all`. |
| `compaction_debt` | It keeps sizes that were chosen after seeds failed. | Hides nothing that its siblings would not show: `compaction_pacing` and `asynchronous_compaction_pacing` run the same checks with 12 writers, on disks of 7/5 of the data instead of 3/2. |
| The faults of `tools/faults` | It damages disks only while no copy is missing, and permits any stall or journal size before a healing check. `--volatile-cache` excuses unflushed writes after any disconnection. | The loss of every copy is outside the promises; `double_damage` and `test_shared_corruption.py` cover damage to two. Hides a stall without a fault; not restored, since a bound would assert on speed. Runs on one machine without power losses excuse no unflushed write, so they cover a killed splitter. Runs on separate machines still hide that. |
| `--force` and `--yes` in system tests and the simulation | The guards are overridden. | `test_command_guard.py` and the scenario `command_guard` check refusals and successes without them. Hides a needless refusal in other states; not restored, since the workloads stay connected. |
| [Five former expected failures](changed-tests.md#the-longer-timeouts) | Timeouts of 30 to 120 s instead of 5 to 15 s | Hides a delay below the timeout; not restored, since that would assert on speed. Each fault outlasts its wait, so the original bugs still fail them. |
| `test_added_appliances_take_sequencers_coordinators_and_copies`, `test_synchronous_repair_is_exempt_from_the_bandwidth_limit` | 420 s instead of 120 s; 24 s instead of 8 s | Hides a slow balancer and a partly paced repair; not restored, for the same reason. A fully paced repair takes 32 s, and still fails. |
| The tests of the point before a bulk overwrite | They idle for 20 s, and the silent host has no initial overwrite. | The idle time establishes the [documented condition](../docs/retention.md), and `RecognizesTheLaterPhasesOfAnOverwrite` covers pauses in simulated time. Hides the loss of that point at a silent host's later overwrite; not restored. |
| `test_many_streams_of_one_host_share_a_small_buffer`, `test_backlog_survives_restarts_until_an_operator_discards_it` | Loads of 100 writes replace one long load. | Hides a burst that overflows the buffer although the spill has room; not restored, since the outcome depends on the spill's speed. `LinkCutsOfManyBuffersLeaveNoGapAndNoFile` covers a sustained load in simulated time. |
| `test_copy_that_is_deleted_while_open_is_rebuilt`, `restore_directories`, `test_site_recovers_its_archived_bookmarks` | They wait for every backfill, remove the commit markers, and wait for the archive to resume. | The first excludes the loss of both copies, which is outside the promises. `CommitMarkerExposesTheLossOfOneWrite` covers a surviving marker. The last hides a bookmark in the archive's gap after a restore, which the archive does not list; not restored. |
| The tester's `waiting_rebuild_accumulates_memory` | It made 149,902 of 3 million writes. | Hides a leak of under 1 KB per write during a rebuild; not restored. The script is not in the repository, and its unit test was deleted with the mechanism that leaked. |

## What failed

`random_standby` first ran with every fault enabled, including those that its configuration omits. 11 of 50 seeds then timed out, and were not diagnosed.
With its own faults, 60 of 60 passed. The 720 seeds above exclude that first run.
