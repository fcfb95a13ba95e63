# The review of the tests that changed for 0.4.0

## Problem

A test that is changed after it fails may only have been fitted to the product. So each change between 0.3.0 and `a410f7f` was
compared with what it replaced, in a review that had no part in writing it. The verdicts come from reading, except where seeds are named.

## Weaker than their reason required

| Change | Finding | Result |
|---|---|---|
| `e3b29cc`: an excluded host's unacknowledged writes pass into the history after a failback | Such a write could appear until a write to the *same cell* was acknowledged. The fence covers the whole volume. | A read now fails if it first finds one after another read that followed the volume's first acknowledgement. 300 seeds of `reconnecting_clients` pass. Images are still checked one by one. |
| `ae0cd55`: `slow_disk` limits the disk to a third of its load instead of half | A slower disk is easier to detect, so the marginal case no longer tested the bound on the backlog. | Each seed draws one of the two. Only a third requires a removal. Seeds 100 to 140 pass. |
| `History::record_crash` lets a crash hide no earlier value, because of the synchronous repair | That is right in synchronous mode, but it applied to every group that had ever changed its mode. | It now depends on the mode in the host's state files. |
| Fairness between groups: 500 ± 75 instead of ± 50 | It was loosened because the product measured 449. | The limit is ± 50 again. |

## Looser, for a valid reason

| Change | Why the old expectation was wrong |
|---|---|
| `66a8764`: a replaced disk that equals the end of its stream may be replicated | It is equal to a named point, and replicating it changes no block. Any earlier content still fails. |
| `500a4ff`: a disk that is replaced during a failback is checked per cell | It cannot be told from a half-copied one. The model accepts any version of the failed-over history, where the product accepts two cuts; a client has overwritten the others. |
| `500a4ff`: the preservation check waits for a deferred hold | The requirements are fixed before the wait. |
| `ce2a862`, `79755a6`: a write that is acknowledged after its volume's removal began is not synchronous | The volume is unprotected by then. |
| `97bbf1f`: a partly rolled back, excluded volume is accepted by the scenario | The product refuses it on purpose. Its content was not checked before either, which hid a finished volume beside a refused one. |
| `22ee6ed`: a failover's history starts at the served generation | The undo point has a generation of its own. |
| The `old_volume` workflow waits for the refusal | A changed modification time now causes a comparison. |
| The rolling upgrade leaves synchronous mode, and awaits health only at its end | The protocol versions refuse each other. Writes after each step and the data are still required. |
| A full primary lowers the credit instead of rejecting; a rebuild yields only on a shared link; grant requests overlap | The mechanisms were replaced. The new tests bound memory, commit latency and the request count. |

## As strict as before

- Scenarios: `old_volume` writes until the content differs; `lost_blocks` deletes the bookmarks of `verify`. `returning_appliance`
  lowered only the bound that shows that it ran, and kept its limits on time and bytes.
- Tests: `FailedOverStreamDoesNotCoverItsLostPoints`, `ReplacedLeaderAnswersNoReadAndFlagsItsStatus`, `DeletesLargePinInBoundedSteps`,
  `VolumeWithoutLastWriteOfEarlierCrash`, the two tests of a joining backup, `BlockedWritesMoveToJobsForAWhile`, and the failback test,
  which now compares whole volumes. `trim_plan_test` and `local_volume_test` have new exact values, and the test of a small journal turns thinning off.
- `79d16ee` and `a3a48e9` [had been reviewed](missed-faults.md#two-earlier-changes-of-tests), and both corrections are in the code.

Not compared line by line: fixtures that only gained a field or moved, and unit tests of the replaced storage format and of deleted classes.

## Changes after `a410f7f`

A further review, which had no part in these changes either, read each hunk that removed or replaced a line of a test.

| Change | Verdict |
|---|---|
| `fd8e839` deleted the comparison of AES-GCM with OpenSSL at every record size | Weaker. The test returned when `51f1e9b` reverted that record layer. |
| `4edaa9d` ran `delayed_space_report` without trimming after a seed failed | Weaker: it hid a product fault. `64ed1f9` fixed the product and restored the workload. |
| The simulation reads production as the volume plus its log of deferred writes | Valid, because that log is part of the write cache. The oracle shares the product's parser of the log, so a system test also kills a real splitter. |
| `88d632a`: a volume outside the group inherits unacknowledged writes across a failback | Looser, and valid: no restore fences such a volume. Those writes must still precede its next acknowledged one. |
| `4b6ac1d`: `concurrent_commands` accepts a refused volume | Looser, and valid: only the added volume, and only if it is partly overwritten. The group must then become healthy. |
| A slow copy needs a lag of 1 s instead of 0.75 s; relief that unbalances needs most streams backlogged; a hot chunk needs 32 writes instead of 8 | The thresholds changed on purpose, and the unit tests follow them. The scenarios kept their bounds on the backlog. |
| A partial rollback is no longer refused in synchronous mode, nor a change to asynchronous mode during one | New behaviour. The tests now run in both modes. |
| The undo of a bit flip reaches snapshots; `write_back` includes the pages of a failed sync | Both keep a seed within the fault model. No check changed. |
| The limits of `DirtyBlocks` in bytes; the tests of marks and of `LatencyMeter`; the count of an appliance's files; the udev links | As strict, for replaced mechanisms. The marks now have an upper bound where the old test required the whole volume. |
| An excluded host's synchronous writes, `stale_volume`, `thinning_race`, the TCP client from before a restore, the repair after a crash | Stricter |
| On separate machines the repeating checks read 4 MiB of each volume every 6 s, instead of 32 MiB every second | Weaker per check, for four times the working set. The checks of workflows and healing read all of it. |
| `ce8ad38` waits for deferred writes before the simulated writeback; `b7629b1` expects an accepted file without the replaced file's deferred writes | As strict: the model lacked that part of the cache. |
| `17af15e`: a time that several kept points share may resolve to the last of them | Looser, and valid: a time resolves to the last point at or before it. |
| `compaction_pacing` runs without thinning, and the sizes of `compaction_debt` were changed after seeds failed | Both are new, but fitted to the product: with thinning, 2 of 40 seeds fill the disk. That failure is [open](compaction-debt.md). |
| `slow_appliance_link` shares the limited rate among connections instead of using one queue | A new scenario whose model changed after seeds failed. Sharing is closer to TCP and the bound is unchanged, but a link with one queue is not tested. |
| `2da6f0e`: the job of `BlockingJobTest` also sleeps for 2 ms | As strict. It ensures the test's precondition, and no assertion changed. |

## Changes for 0.5.0

An independent model reviewer, which wrote none of them, read the changes to existing tests, oracles and harnesses from `6b0a529` to `3317f71`.
It also read those to `tools/faults` and to the full-disk test since `9c01e83`. It ran nothing, and skipped new tests and the move in `e560bb7`.
The verdicts describe `3317f71`.

### Weaker

The first six were expected failures, whose short timeouts also made them fail quickly. Each still detects its bug's unbounded wait, but not a long delay.

| Test | Change | Verdict and reason |
|---|---|---|
| `test_points_and_failover_work_if_no_appliance_reaches_every_primary` | A new point was due within 15 s. The route and the point now have 120 s each. | Weaker in timing, stricter in content. The manual says about 15 s, so the route and the first point need that limit together. |
| `test_maximum_size_writes_of_stalled_exports_leave_memory_for_another_group` | 60 s instead of 10 s | Weaker: the other group's delay is what it tests. It needs 10 s again. |
| `test_synchronous_write_beside_a_missing_volume` | Replaced by `test_absent_volumes.py`, where a write has 30 s instead of 5 s | Weaker in timing, stricter in content. `write_volumes` needs 5 s after a start with a missing volume. |
| `test_stop_with_a_hung_volume_stops_the_other_volume_of_its_group` | 30 s instead of 8 s | Weaker than its reason requires: two timeouts of 5 s justify about 15 s. |
| `test_open_writer_of_a_busy_volume_is_reported` | 30 s instead of 5 s; one foreign write instead of many; devices and mappings | Stricter in workload, weaker in timing. Only a mapping needs a comparison, so the other cases need 5 s again. |
| The corrupt batch header in `test_recovery_corrupt_headers.py` and the lost failover in `test_recovery_etcd_restore.py` | 120 s instead of 10 s to stop being degraded; both now read the data | Weaker in timing, stricter in content. Those waits need `timeout_seconds=10` again. |
| The simulation's test images | `may_lose_images` excuses a lost image and a withdrawn pin in every seed that has the fault `old_etcd` | Weaker: only an accepted snapshot loses images, and many such seeds accept none. The excuse must depend on a flag that `accept_old_etcd` sets. |
| `lost_write_stop_vote` | A rollback whose vote is cut off must let production resume, instead of blocking it | The new expectation is valid. Weaker in coverage: no failover follows such a rollback any more. Some seeds need one before the link returns. |
| `ContentThatLeftThePageCacheReadsAsZeros` | It now stores another mount's instance first | Valid where the instance is known. Weaker otherwise: the old rule still holds for an instance of 0, and its eviction has no test. It needs that case. |
| `test_backing_devices_stay_hidden_at_boot_with_an_invalid_configuration` | `attach --all` is retried for 300 s after the splitter's restart | Weaker: a first attempt that fails now passes. It needs a wait for the splitter's volumes, and then one attempt. |
| `tools/faults/reconnections.py` | One trial at a time per volume, on volumes in order; no delay after a close; backlogs also through forwarders | Stricter in timing, and valid: concurrent trials revoke each other. Weaker in coverage: volumes after the twelfth get no trial, and with 12 or more every production trial has a backlog. Both must be drawn at random. |
| A copy of the tester's `host_fault_load.py` | The write that provokes a writeback error gives up after 5 s | Valid only in synchronous mode without the link. Weaker otherwise: a write that hangs on a failing disk must fail the run. |

### Looser, for a valid reason

| Test | Change | Verdict and reason |
|---|---|---|
| `operator_sequence` | It accepts an asynchronous host's old file that differs only in marked blocks | Valid: [no check can refuse it](bugs/old_disk_replicated_async.md). The host must have lost its evidence, and the newer content must be held. |
| `operator_sequence` | The failback need not preserve the replaced file of a synchronous volume that was excluded throughout | Valid: no failback touches that volume. Its content is still checked when it replicates again. |
| `test_lost_clients.py` | The client that outlives a reboot uses TCP | Valid: a Unix client cannot. The assertions remain, with a second reboot. |
| `test_repair_scope.py` | `volume grow` runs in the background, and the test waits for the new size | Valid: the command now waits for the copy. The kills still fall within it, and the expected hash is the file's. |
| `test_images_stay_hidden_and_devices_leave_only_when_ordered` | A btrfs image beside its production volumes is refused | Valid: that is documented. The members and labels are still checked, with md and device-mapper added. |
| `test_attach.py`, `test_drill.py` | They wait for a device's `server` and `reason` | Valid: a device may be reconnecting. The values are required as before. |
| `test_device_guards.py` | `update-initramfs` has 1,800 s | Valid: it limits an emulated setup step. |
| `TakesAPrimaryFromABackloggedApplianceAndDoesNotReturnIt` | One stream's backlog no longer returns its role | Valid: the rule was deleted. The new expectation is as exact. |
| `AcceptedOldEtcdContinuesFromTheCopyWithTheLatestView` | It merges the specification itself | Valid: it has no coordinator. It waits for the offer, and `spec_merge_test.cpp` covers the merge. |
| `tools/faults`, with forwarded clients | It confirms stopped clients in each rollback attempt, after a failback and after an old disk | Valid: that is the operator's documented step, and the clients have stopped. Direct clients get no confirmation. |
| The copy of `host_fault_load.py` | It confirms stopped clients for one volume after a writeback error | Valid: that client is rightly stale. The sector checks are unchanged. |

### As strict, or stricter

| Test | Change | Verdict and reason |
|---|---|---|
| `test_writes_that_fail_on_a_full_host_disk_are_reported_until_they_succeed` | The padding is the free space instead of 1 MiB | As strict: the disk is full, and the write must fail. |
| `test_point_before_a_bulk_overwrite_during_a_link_cut_stays` | It checks after 6 s instead of 2 s, and also on a slow link | Stricter: a dropped point cannot return. |
| `test_point_before_a_bulk_overwrite_stays_after_a_change_of_the_coordinator` | One more idle second before the overwrite | Stricter: the requested time is no longer the newest watermark. |
| `test_write_stop.py`, `test_unwitnessed_loss.py` | Exact bytes, a warning and a control replace a reason and an implication | Stricter. The remaining cases are expected failures. |
| `stale_failover` | An older image needs an announced repetition | Stricter: it undoes the loosening in `4a942fd`. |
| `unfit_appliance`, `count_limits`, `test_retention.py`, `log_budget_test.cpp`, `test_api.py`, `test_cli.py`, the demoted administrator's certificate | Added assertions or cases | Stricter |
| The synchronous tail on old disks | Two fifths of the seeds have a power loss and no other fault | Stricter: the scenario avoided that case. |
| `random`, `operator_sequence`, `storage_race` | More faults and workflows | Stricter, although each seed now has another schedule. |
| Expected failures that pass, including `slow_single_queue_link` | The mark is removed | Stricter |
| `PreservationChecker` | It retries while the group is not found | As strict: a missing bookmark still fails. |
| `ReadInAJobIsRepeatedAfterAnOverlappingWrite` | A further write keeps a fingerprint elsewhere | As strict: it ensures the overlap, and the assertion is unchanged. |
| `tools/faults/upgrade.py` | It opens a bookmark with its excluded hosts | As strict: both builds must give the same hashes. |
| `FakeDriver`, `MemoryFileSystem`, the simulated restart timer, `ApplianceProxies`, `test_reinstallation.py`, `tools/machines` | New parameters, paths and cleanup | As strict: no check changed. |
| Copies of the testers' `guest_common.py` | They install four new files of the package | As strict: the guest matches the package. |
| The tester's `unopenable_write_log_discards_deferred_writes.py` | Proposed: `defer_writes = true` | As strict: that was the default, and the script requires a deferred write. |
| The tester's `authority_replacement_locks_out_etcd.py` and `revocation_breaks_etcdctl.py` | Proposed: `--journal-copies 1` | As strict: one recovery appliance holds one copy either way, and the verdicts are the exit statuses of `failover` and `etcdctl`. |

### Tests that had been fitted earlier

| Test | State | Verdict and reason |
|---|---|---|
| `compaction_pacing` | It runs with thinning on the same disks, and `thinning_burst` adds a faster load | Undone |
| `compaction_debt` | It keeps the sizes that were chosen after seeds failed | Not undone. `compaction_pacing` and `asynchronous_compaction_pacing` run both modes on tighter disks. |
| `slow_appliance_link` | `slow_single_queue_link` has one queue and the same bound, and must pass | Undone |
| An old volume after an asynchronous host's power loss | It may return with its state files | Undone |
| The oracles under "Looser, for a valid reason" for 0.4.0 | Unchanged, and not reviewed again | Two are undone since. A disk that is replaced in a failback must be preserved whole (`df6f68c`). The oracle has its own parser of deferred writes, which also fails on a damaged entry. |
| The run on separate machines | Unchanged: 4 MiB per repeated check, and `--volatile-cache` excuses unflushed writes after any disconnection | Not undone for that run, which needs separate machines. A new run on one machine covers part of it: `check-faults power-losses` discards a host's page cache and `runtime_directory`, excuses a write only from a power loss of its own host on, and reads 32 MiB. It keeps the boot identifier, confirms its own clients after each restore, and cuts no appliance's power. |
| Reconnecting clients | The delay of 0.5 s is gone, and `cut_off_clients` drops their packets | Undone. Disks are still replaced only while no copy is missing, as the fault model requires. |

### Changed after that review

An independent model reviewer, which wrote none of them, read the changes to existing tests, oracles and harnesses from `d47ba1e` to `bea467d`.
The run counts are from `f2099df` on an overloaded machine. It ran no unit test, simulation or guest.

| Test | Change | Verdict and reason |
|---|---|---|
| `test_point_before_a_bulk_overwrite_during_a_link_cut_stays` | A journal of 12 MiB; 1 MiB may fail | Weaker: it avoids an open bug, which showed in 1 of 9 runs. 1 MiB must pass again on both links. |
| `test_point_before_a_bulk_overwrite_expires_by_the_time_of_the_overwrite` | 12 MiB instead of 1 MiB, after one unexplained failure | Weaker. The former version passed 4 of 4 runs, and must return as a case. |
| `SecondCopyIsBuiltWithoutTheUnreadableBlocks` | It waits until the segments are indexed | Weaker: an unreadable sector in an unindexed segment needs a case again. |
| The synchronous rollback of one volume in `test_write_stop.py` | It changes to asynchronous mode, and is no longer expected to fail | Stricter in content, weaker in coverage: the volume still stays closed in synchronous mode, which needs its expected failure again. |
| `tools/faults`, with direct clients | It confirms stopped clients if a splitter restarted during its own reads | Weaker than its reason requires: only the restarted hosts' volumes need that. |
| `test_many_volumes_grow_and_move_between_recovery_appliances` | A closed image may read as empty instead of failing | As strict: no data may return, and a write must now fail. |
| `placement_test`, the backlogged appliance; `ReplacedLeaderAnswersNoReadAndFlagsItsStatus` | A deleted balancing rule; a new warning | As strict: the new expectations are exact. |
| `test_new_stream_is_refused_without_a_fit_appliance` | It sleeps for 2 s until the fitness is published | As strict: the first attempt must still be refused. |
| `test_open_writer_of_a_busy_volume_is_reported`, `test_device_guards.py`, `KnownStateChecker`, `ViewChangeTest`, `test_fault_checks.py`, fixtures | Preconditions, names and parameters | As strict |
| `test_group_that_a_rebuilt_site_lacks_is_deleted_as_its_reason_says` | Both orders must now pass | Stricter |
| The corrupt header in the only copy's last segment | It runs `copy declare-lost`, and has 120 s instead of 5 s | Stricter: it was an expected failure. The command is valid, because acknowledged writes are discarded. |
| `test_restored_etcd_does_not_cover_for_a_host_that_has_run_since` | The former cases also empty the appliances' disks | Stricter: each witness is tested alone. |
| `SlowCatchUpFailsNoImageWrite`, the late appliance, the outdated host, `test_bisect.py` | More load, cases or assertions | Stricter |
| `test_point_before_a_bulk_overwrite_stays_beside_a_paused_host` | No longer expected to fail | Stricter, but with 1 MiB it failed 2 of 36 runs. The new test with a silent host failed 2 of 16. |
| The twelve under "Weaker" above | The last six were revised, except `host_fault_load.py`, which is reviewed below | Five are restored. The six [longer timeouts](#the-longer-timeouts) remain. |
| The oracles that were loosened for 0.4.0 | An independent parser of deferred writes; a replaced disk is preserved whole | Stricter: these two are undone. The others stay looser, for their stated reasons. |
| `tidemark-check --power-losses`, `check-faults power-losses` | Only a power loss of its own host excuses a write | Stricter, but the limits of the run on separate machines are only partly undone. No long run is recorded, and the test has 20 s in asynchronous mode on volumes of 8 MiB. The harness deletes the write log instead of changing the boot identifier. It adds no kernel devices, partial rollbacks, failovers without a host or limit on stalls. |

The authors gave these reasons:

| Test | Change and reason |
|---|---|
| `test_many_volumes_grow_and_move_between_recovery_appliances` | It required a read of a closed image to fail with EIO, which lost a race against the invalidation of the idle device. It now requires that reads return no data and that a write fails. |
| `test_point_before_a_bulk_overwrite_during_a_link_cut_stays` | Its journal now holds the backlog. The former size is a case that is expected to fail. |
| `placement_test`, the backlogged appliance | Its last assertion pinned a balancing rule that was deleted, and now expects no change. |
| `test_new_stream_is_refused_without_a_fit_appliance` | The reason in the status precedes the published fitness by up to 500 ms, so the test waits for that. |
| `test_group_that_a_rebuilt_site_lacks_is_deleted_as_its_reason_says` | It waits for a point before the deletion. The former order is a case that is expected to fail. |
| `test_point_before_a_bulk_overwrite_expires_by_the_time_of_the_overwrite` | It failed once with a journal of a quarter of one overwrite, probably because trimming passed the point before it was marked. The journal now holds three overwrites, and the test still fails without its fix. |

### From `bea467d` to `0c6509e`

An independent model reviewer, which wrote none of them, read these changes. It skipped new tests and the expected failures of `e29b9e4` and `2523407`.
The verdicts come from reading. Of this table it ran only the first row's test.

| Test | Change | Verdict and reason |
|---|---|---|
| `6759cd3`, a batch that is corrupt in both copies | A system test replaces a unit test | Weaker: it required healing, but no longer `blocks_lost`. Restored, and only the corrupt block may now fail to read. |
| `test_point_before_a_bulk_overwrite_stays_if_its_host_was_silent` | No initial overwrite | Looser, and valid: the [order of dropping](../docs/retention.md) favours only the first and the newest overwrite. A silent host's later overwrite is not tested. |
| `test_discard_option_ends_with_its_cancelled_failback` | It cancels after a copied block | As strict: that ensures that there is something to save, and one salvage is still required. |
| The simulation's `replace_disk` | No old disk from before an accepted etcd snapshot | Looser, and valid: that disk would undo the operator's acceptance. Empty disks remain. The refusal in that order is not simulated. |
| The simulation's `drain_appliance` | It undoes the source site's drains after a refusal | Looser, and valid: only after an etcd loss, which can bring back a drain. The drain must still succeed. |
| The simulation's `accept_old_volume` | It ignores a refusal while a file is missing | As strict: the old disk must still be refused, and not served. |
| `failover_readiness` | It skips unconfirmed answers where it expects readiness | Looser, and valid: the admin client also prefers a confirmed one. A false readiness still fails. `kDetectionTimeout` no longer bounds the first confirmed answer. |
| `select_scenario` | Sweeps skip `lost_volume_expiry` | Valid: it is new, and runs as an expected failure. |
| The evicted write log on FUSE; `SectorSizeTest` with an MBR | Expected failures; two tests of the MBR heuristic are deleted | Looser, and valid: both fixes were withdrawn, and both bugs are known issues. |
| `test_device_guards.py` | It waits for two invalidations, and has more cases | Looser in timing, and valid: an invalidation is asynchronous. The reasons and the failed mount are still required. Its btrfs partitions now have a GPT instead of an MBR. |
| `test_group_that_a_rebuilt_site_lacks_is_deleted_as_its_reason_says` | 120 s instead of 10 s | Looser in timing, and valid: the short timeout served an expected failure. |
| `test_removal_bookmark_has_the_last_write_of_a_client_that_connects_after_the_check` | The pause between connections grows | Valid: a slow machine needs a longer pause to pass the check. The race becomes less likely with it, and the assertion is unchanged. |
| `tools/faults/audit.py` | It confirms direct clients only on restarted hosts | Stricter, as the previous review required |
| `test_restored_etcd_does_not_cover_for_a_host_that_has_run_since`; the expected failure in `test_absent_volumes.py` | A timeout of another step no longer counts as the expected failure; a late appliance | Stricter |
| `test_reader_is_not_forgotten_when_its_appliance_restarts_without_etcd` | The read must wait, and the refusal is unconditional | Stricter |
| The overwrite tests with journals of 1 MiB, `unserved_failover`, `test_late_volumes.py`, `UnindexedSectorTest`, `StreamSummary`, `test_small_earlier_copy_does_not_count_as_room` | More cases or assertions | Stricter |
| `MemoryFileSystem` | A whole write repairs an unreadable sector, and a partial one fails | Valid: disks do that. Stricter for partial writes. |
| `test_new_stream_is_refused_without_a_fit_appliance`, `slow_catch_up`, `placement_test`, `MemoryExportCatalog` | A condition replaces a sleep; helpers and parameters | As strict |

### The longer timeouts

These five stay, because tests must pass on 2 cores. In each the fault outlasts the wait, so the bug fails the test at any timeout.
None detects a delay below its timeout. The durations are from one run of each case with `0c6509e` on a shared machine.

| Test | Why the bug cannot end by itself | Measured | Timeout |
|---|---|---|---|
| `test_points_and_failover_work_if_no_appliance_reaches_every_primary` | Both pairs stay cut through the point, the failover and the last write. | 0.5 s for the route | 120 s |
| `test_maximum_size_writes_of_stalled_exports_leave_memory_for_another_group` | The link stays down and the synchronous clients stay connected, so their writes keep their memory. | Under 0.01 s | 60 s |
| `test_missing_volume_blocks_no_write_and_resumes_when_it_returns` | The volume returns only after the other's writes are acknowledged. | At most 0.1 s | 30 s |
| `test_stop_with_a_hung_volume_stops_the_other_volume_of_its_group` | The file system is frozen until after the assertions, and the log must show a clean stop. | 10.1 s | 30 s |
| `test_open_writer_of_a_busy_volume_is_reported` | The writer stays open, and a client writes before each poll, so neither a close nor an idle volume causes the report. | 1.1 to 1.4 s; mapped, 2.5 to 3.2 s | 30 s |

### From `0c6509e` to 0.5.0, and what the earlier reviews skipped

The verdicts are model-labelled, by an independent reviewer that wrote none of these changes. The runs used 0.5.0 at a load average of 60 to 80.

| Test | Change | Verdict and reason |
|---|---|---|
| The etcd proxies (`8e01866`) | `TCP_NODELAY` | The cause is confirmed. With Nagle's algorithm, the proxies held 2 to 6 segments per run for over 35 ms, and the change of the member took 4 to 20 s. Without it they held none, and it took 3 to 4 s (6 runs each). The timeout of 120 s was not reproduced. The product sets the option too. The test also passed if a stall caused the change, so it now requires `etcd_member_slow`. |
| `test_small_earlier_copy_does_not_count_as_room` (`8e01866`) | It checks free space and placement events instead of the status's `copies` | The cause is confirmed. `CopyMonitor` lists the original of an unfinished reassignment. That happened in 1 of 8 runs of the former test and 2 of 32 with other timings, and none of the 40 placed a copy. As strict. The test now also requires that the earlier copy exists, and checks after its last wait. |
| `stale_sync_tail` | It runs `copy declare-lost` after 30 s if the disks are old and the view has changed | Weaker: a view that changed before the snapshot also excused a wait. Restored: the view must be later than that of the last commit before the snapshot, and the status must name the command. Any warning used to excuse lost writes, and now only that of an old disk does. Seeds 1 to 600 pass. |
| The copy of `host_fault_load.py` | The write that provokes a writeback error gives up after 5 s | Weaker, and that copy was not kept, so its runs show nothing about such a hang. `test_forced_write_whose_writeback_fails_gets_an_error` now requires the error reply, except in synchronous mode without the link. |
| `slow_enforced_transfer` (`e29b9e4`) | Seed 8 may fail | Looser, for a known issue. The pattern admits only that seed and that check, but any lag, and the seed's later checks do not run. |
| `2523407` | Two expected failures without a cause | Weaker, and undone by `8e01866` |
| `e560bb7` | It splits the splitter's unit tests | As strict: the sorted lines differ only in includes, comments and one constructor call. No assertion is missing. |
| `811657a` | A header is corrupted in every file that has its block, instead of the first | As strict: a missing block still fails. |
| `60d52d1` | `test_shared_corruption.py` requires the loss event and reads every block | Stricter, as the previous review required |
| `2d771d2` | It reverts a fix with its new tests | As strict as before that fix |
| The oracles that were loosened for 0.4.0 in `66a8764`, `ce2a862`, `79755a6`, `97bbf1f` and `22ee6ed` | Read again | Looser, and valid for their stated reasons. Each exception is limited to the affected volume or generation. |
| The cases that the review of `bea467d` required | Journals of 1 MiB, the unindexed sector, and the expected failure of the synchronous rollback | All have returned. |

## Changes for 0.6.0

The verdicts are model-labelled, by an independent reviewer that wrote none of the changes from 0.5.0 to `6e752fd3`.
They come from reading, except where a run is named. Added files were read only where they replace a deleted test.

### Weaker than 0.5.0

| Change | Finding | Result |
|---|---|---|
| `test_lost_copy_does_not_replace_the_salvaged_copy_after_an_etcd_restore` starts the lost appliance last | It hid a regression. In the runbook's order, with a snapshot, that appliance served outdated data. 0.5.0 passes the former test. | `d01bac9a` asks the peers first, and restores the order. A new test also reads before `site recover`. An appliance that starts well before its peers still accepts the snapshot. |
| The simulation's `PointChecker` skips final cuts | Nothing required their content to stay the same, and `random` no longer read them. | Restored. 40 seeds of `operator_sequence` and 149 of 150 of `random` passed. The other showed the model fault that `603bf8a2` corrects. |
| `test_holds.py` forces every failover under load | A first failover must need no `--force`. | Restored, and it passes. |
| `test_current_clone_does_not_replace_a_silent_host` uses another machine identifier | The exact clone lost its expected failure. | Restored as a separate test. |
| `RefusesUnknownVersionInEachKindOfFile` skips format 3 | No test has an unknown version beside an intact duplicate. | Not restored. The code reads a duplicate only after corruption or an I/O error. |
| `old_etcd` skips its fault if the catalogs are not saved within 10 s | A catalog that is never saved no longer fails a seed. | Not restored. The system tests of `site recover` need the catalogs. |
| `LongestIntactPrefixContinuesTheStream` damages header 6 in both copies | The former damage is now repaired. But so is header 3, which makes the prefixes equal, so the choice of the longest is probably untested. | Not restored. `CopiesThatRestartBeforeTheRepairRepairEachOther` requires the repair. |

### Looser, for a changed behaviour or a model fault

| Change | Reason, and what is no longer checked |
|---|---|
| A killed client needs `--forget-clients`; `tidemark-load` presents `@generation`; `tools/faults` always confirms | An exit does not prove the end of a daemon. The harness no longer detects a needless refusal. |
| `--force` and `--yes` in system tests, and by default in the simulation | Documented guards. `command_guard` checks refusals and successes without them. A planned failover with a silent host now needs `--force`. |
| `--repair` for `verify`; `--force` for a second attached image | Documented changes. The defaults have new assertions. |
| Specifications are selected, not merged | Documented. Volumes and settings that were changed at a restored site without the link are reverted. |
| `RepairOutlastsAFailoverThatExcludesTheHost` expects a refused read | The block may lack an acknowledged write. Without a power loss it must be readable. |
| A test image without a copy is revoked; a corrupt image block degrades the group | Documented. The read must still fail within 5 s. |
| The expected failures for an old volume and a restored source etcd | They now require a hold and a command. Neither fault is refused by itself, as the fault model says. |
| `operator_sequence` ends its faults after 900 s | Progress is promised only after faults. The timeout is unchanged. |
| `old_volume` awaits comparisons; `lost_volume_expiry` excludes no host | Provisional points may be withdrawn, and the host may have left the group. |
| `drain_appliance` repeats an undo | An empty etcd confirms the command, which is lost when its data returns. |
| `tools/faults` checks the oldest new undo bookmark | An attempt with a lost reply has also rolled back. The returned bookmark is not read then. |

### Equal or stricter than 0.5.0

- Damage tests corrupt the duplicates too, and the bound for an idle journal subtracts exactly their size.
- `ChildDamageTest`, `OverlayUpgradeTest` and `SiteRecoveryTest` replace the tests of overlays and of an accepted etcd.
- `ImageWriteDelayTest` keeps its 3,000 writers, so a slow queue still lasts until their timeout.
- The tests of lost blocks require the automatic resend. The guest boots the initramfs of the real `update-initramfs`.
- Stricter: the removed expected failures, `wait_for_members`, `KnownStateChecker`, the excuse for lost images, and the further faults and upgrades.

## Changes from `9db3cd92` to `366949dd`

The verdicts are model-labelled, by an independent reviewer that wrote none of these changes. It read each hunk in `tests` and `tools` that removes
or replaces a line, and the short insertions. It ran only the tests that it changed.

### Weaker than `9db3cd92`

| Change | Finding | Result |
|---|---|---|
| `test_destructive_commands_refuse_without_a_terminal` expects the refusals of six plans | The new expectation is right. But it no longer required `failback`, `salvage delete`, `volume accept`, `group unblock`, `copy declare-lost` and `appliance remove` to ask for `--yes`. | Restored with `expect_confirmation_request`, in states where each command then succeeds. |
| `--scenario all` fails for an unreached probe only with `--probes` | The documented release sweep lost that check. | Its command has `--probes`. The check is not met: its author's 1,500 seeds left 24 of 251 probes unreached. |
| `CleanStopNeedsNoRuntimeDirectoryAfterwards` was deleted with the deferred writes | It still applies after the replay of a log of 0.5.0. | Restored, and it passes. |
| `filter_entries` skips an entry that lacks a field, instead of raising `KeyError` | Needed, because etcd members have no `direction`. A misspelled field now gives an empty list. | Not restored. No existing filter changes its result. |

### Looser, for a changed product or a new fault

| Change | Reason, and what is no longer checked |
|---|---|
| The eviction of a failed sync's pages counts as that volume's power loss | It applies only if pages were lost, and only to that file. Flushed writes are still required. |
| `DeferredWritesTest` lost its tests of reads, flushes and retries | That code is deleted. The replay keeps its tests of order, wraparound and foreign entries. |
| The `archive` scenario's final check draws no arbitrary archived point after injected damage | Such a point may need the damaged object. The offered points are still required, and the periodic check undoes the damage and draws any point. |
| `ReceiveBufferTest` sends fewer items, and an unsaturated loop can start a reader | The thresholds changed. The cases are still on both sides of them. |
| `SegmentsOfAKilledSplitterAreDeletedEvenWithSpillingOff` waits 2 s more | A spill can now outlast a restart, so its deletion follows the inspection of the volumes. |
| Random schedules and the fault harness have a spill; `spilling` draws `spill_restart`; sites have up to four recovery appliances | Overflows and sites of two are rarer, but still drawn. No check changed. |
| `SimulatedRuntime` is saturated by default | Large batches of writes are offloaded. No seed writes one inline, as an unsaturated host does; small batches still take that path. |
| `ViewChangeTest` allows `copies/witness`; snapshots and power losses skip an absent directory | That file belongs to the appliance, and a witness has no copy. |
| `EveryOperationHasACommandWithAllOfItsArguments` exempts two operations and three arguments | The client sends or translates them itself. |
| `tools/faults` waits for a confirmed list of salvage images, and restores archived points | The wait has a timeout, and the content checks are unchanged. |

### Equal or stricter than `9db3cd92`

- Equal: `SpillingTest` moved with its assertions, `SplitterTest` keeps spilling off, and `EtcdFromDuringTheCreationErasesNoWrite` only closes a device earlier.
  `CoarseningLosesNoBlockOfLargeVolume` detects coarsening and its end by the marked bytes. `wait_until_trimmed` reads `journal_first`, because archived points stay offered.
- Stricter: the simulation and `test_scattered_writes.py` require acknowledged writes in the volume's file. `clone_host` draws another machine after a loss of etcd.
  Three expected failures must pass, and the metrics test covers the archive's alerts.

## Listed changes from `366949dd` to `71fc1084`

The verdicts are model-labelled, by an independent reviewer that wrote none of these changes. It read the changes that their authors had listed here,
and ran the tests that it changed.

### Weaker than `366949dd`

| Change | Finding | Result |
|---|---|---|
| `BackfillRateTest` and `slow_returning_link` replace five `RebuildLoadTest` cases on the priority of a catch-up | The product no longer meets their bound of 20 ms per append, because commits wait for a joining copy. With one write of 64 KiB in flight and a backup link of 2 MiB/s, appends took 110 to 200 ms on average for 43 s, instead of 0.4 ms. The stream is under 1 s late, so the copy does not count as slow. `BackfillRateTest` bounds no latency, and its check of the rate is vacuous at a load of 160%. | Partly restored: `BackupThatIsFarSlowerThanTheLoadAddsBoundedAppendLatency` allows 500 ms. The bound of 20 ms is lost by design. |
| `BackupJoinsOverASlowLinkWithoutStallingCommits` no longer counted sessions | Repeated session timeouts would pass. | Restored, with the three sessions that a join now takes. |
| `AnswersAnIncompatibleVersionWithItsOwnAndCloses` sends version 3 instead of 32767 | The listener's refusal of a newer peer lost its test. | Restored as a second test. |
| `test_many_groups.py` accepts any count of checked writes from `--count` up | The load exceeds `--count` by one if its last operation starts a chain of two writes. | It now allows only that one. |

### Looser than `366949dd`, for a valid reason

| Change | Reason, and what is no longer checked |
|---|---|
| `add_second_group` gives hosts at least 512 KiB of buffer at a round trip of 200 ms | The model drew a [sustained overload](seed-sweeps.md). No check changed. |
| `ClientAfterAPauseStartsLatencyBound` measures from the sixth reply on | Isolated requests no longer poll, which a new test requires. |
| `transfer_queue_test`, `ApplianceIsTheSourceOfAtMostFourRebuildsAtATime`, `WaitingRebuildQueuesNoConnectionChanges` and `OnlyALastingBacklogOfOneCopyIsSlowTrimming` are deleted | Their mechanisms are deleted. No test checks the limit that replaces the queue, `backfill_slots`. |
| `check_application_bookmark` accepts a failed bookmark with an offered point | Only if the reason is low disk space, for which holds are refused. |

### Equal or stricter than `366949dd`

- Stricter: `overloaded_site` and `slow_enforced_transfer` must pass. `lost_loaded_appliance` requires two copies of new writes after 3 s.
  `UsesFourRelaysWhileAllQueue` keeps the shares of four relays, and allows a fifth none.
- Equal, with a new file name, preamble or message: `LinkCutsOfManyBuffersLeaveNoGapAndNoFile`, `test_node_of_another_version_is_not_called_down` and `test_bad_clients.py`.
- Equal, with unchanged checks and a setup that still reaches the tested state: `returning_appliance` and `rebuild_under_load` delay `ReadBackfill`,
  `OneRebuildOutlastsManyTurnoversAndFollowsThePins` has four writes in flight, and `KeepsTheLeadersOfManyGroupsWhileStallsGrowAndStillReplacesAFailedOne` first waits for the balancer.
- Equal: `rebuild_source_site` also empties the reverse direction's appliances, because a rebuilt site keeps no disk. An earlier review checked this one.

## The last changes for 0.6.0

The verdicts are model-labelled, by an independent reviewer that wrote none of these changes. They come from reading, except where a run is named.

| Test | Change | Verdict and reason |
|---|---|---|
| `test_point_before_a_bulk_overwrite_during_a_link_cut_stays` | At 2MB/s it idles for 20 s instead of 8 s. | Looser in workload, and valid. Its first pause waits for the link, and was about 7.7 s in one failure, which exceeds the documented half of the idle time. Another failure was [a bug](bugs/trimmed_overwrite_extends_pause.md), which has its own unit test. The check and the case with 8 s are unchanged. |
| `test_point_before_a_bulk_overwrite_stays_when_a_busy_backlog_drains` | The kept point must precede the acknowledgement of the overwrite's first MiB, instead of 0.1 s after the client starts to connect. | As strict: the bound is now in bytes, of which 0.1 s allowed several MiB. A client stall of 1 s failed the former test with an intact point. |
| `test_scrub_reports_damage_and_later_points_restore_again` | It accepts two gaps around a single point, and requires none before the damage. | As strict: the first snapshot's point is readable without the log, and the gaps must meet at one point. |
| `test_declared_loss_moves_a_failed_over_group_to_a_common_point_in_a_new_generation` | It also erases the suffix on the standby. With that suffix, the older copy is completed and nothing is lost, so the advice to declare a loss did not last, and the test timed out in 5 of 5 runs. Its checks are unchanged. | As strict: it restores the precondition, that no appliance has the latest writes. |
| `paced_idle_group` | It counts the distinct times of the latest point instead of its GSNs, with the same bounds. In 4 of 200 seeds a status fell between the commits of two hosts' watermarks of one round, which then counted twice. | As strict, by another model reviewer: unpaced rounds would still give about 40 times. |
| The simulation's `request_switchover` | It sends a base revision, as the command line does. Without one, an appliance read the revision for a cancelled command when the lost site returned 10 s later, and the switchover followed the operator's takeover. No check changed. | Looser in workload, and valid, by another model reviewer. A switchover through the API without a base revision is no longer simulated. |
| `retention_24h` | Its CPU limit, which ends infinite loops, is 3,600 s instead of 900 s. The run has 74 million events with a flat profile, and was killed at 900 s at a load average of 170 to 455. No check or simulated timeout has changed. | As strict: the limit checks no behaviour of the product, and still ends a loop. |
| The simulation's `drain_appliance` | After a `site recover`, a refused drain makes the operator undo the recovery site's drains, as it does at the source site. The drain must still succeed. | Slightly looser, and valid, by another model reviewer. It also excuses a drain that returns although its undo was saved. |
| `stale_sync_tail` | The operator also declares the loss if a member joined after the disk snapshot. Its restored disk can precede the committed view, so the product waits for consent by design, and seed 7 timed out. No check has changed. | Looser, and valid: the status must still name the command, and the served image is checked as before. |

## Changes from `6a5b5eef` to `e8905b8b`

The verdicts are model-labelled, by an independent reviewer that wrote none of these changes. They come from reading.

| Test | Change | Verdict and reason |
|---|---|---|
| `suspend_nodes` | It waits until the nodes have stopped. | As strict: it establishes its callers' precondition. |
| `find_failed_checks` | A sanitizer that cannot open its report fails the test. | Stricter |
| `check_archived_point` | After an upgrade, it exports with the oldest release that must read the data. | As strict |
| `check_gap` | A point inside a gap with the reason `archiving` or `unavailable` may open. | Looser for those two reasons, and valid: such gaps close by design. The image must be a consistent cut, and after healing each such gap must close or become permanent. Other gaps are checked as before. |
| The guest tests | A guest has a higher priority. The reviewed change to one vCPU was reverted, so it has two. | As strict: no check has changed. |
| `test_splitter_at_its_descriptor_limit_keeps_a_lost_client`, `test_short_connections_stay_within_the_buffer_size` | The first is skipped with UBSan, and the second's memory bound with ASan. | Looser only in those builds, and valid: the sanitizer's runtime causes both failures. |

## Changes after `e8905b8b`

The verdicts are model-labelled, by an independent reviewer that wrote none of these changes. They come from reading, except where a run is named.
The first three rows are second reviews of changes in the previous table.

| Test | Change | Verdict and reason |
|---|---|---|
| The fault harness's `check_gap` | It required a refusal inside every gap. A point that opens in a gap with the reason `archiving` or `unavailable` must now be a consistent cut that differs from its predecessor by exactly the listed write. | Valid: those gaps close by design. After healing none may remain, and each probed point must open if it is listed, and be refused otherwise. A gap that becomes permanent is probed again. `test_online_checks_detect_wrong_temporary_gaps` falsifies a remaining gap, an unlisted point that opens, and wrong bytes. |
| The fault harness's `check_archived_point` | Once a run with mixed releases finishes its upgrade, it exports with the newer program. | As strict: the older program still exports until `finish_upgrade`, and the image gets the same check. |
| `test_splitter_at_its_descriptor_limit_keeps_a_lost_client`, `test_short_connections_stay_within_the_buffer_size` | The first is skipped with UBSan, and the second's memory bound with ASan. | Valid. Both run unchanged without a sanitizer and with TSan, and the second's 12,000 connections still run under ASan. ASan is built together with UBSan, so it does not cover the splitter at its descriptor limit. |
| `build_package`, `install_with_cmake` | The timeout of `cpack` and `cmake --install` is 900 s instead of 300 s, and excludes the wait for the build lock. At a load average of 340, seven guest tests had timed out there. One test run now builds one package. No check has changed. | As strict: that timeout checks no behaviour of the product, and each run builds its own package. |
| `Guest` | It restarts the emulator once after [a hang during the boot](bugs/guest_hangs_during_boot.md), and only if no Tidemark code can have run in that boot. | Valid: it excuses only a first boot of the base image, or a hang before `init`. Guests have two vCPUs again, which undoes the looser workload in the previous table. |
| `test_export_replaces_no_file_and_leaves_none_after_damage`, `test_scrub_reports_damage_and_later_points_restore_again` | They write only after the first snapshot point. If that followed the writes, the snapshot had them, and the damaged log was not needed. The first test also compares the intact export with production. | Stricter: the wait establishes the precondition, and one check is added. |
| `test_open_image_outlasts_the_expiry_of_its_point` | It keeps writing, and accepts the deletion of a later log too. It had timed out with ASan, probably because a merge had joined all the earlier logs into the span that the image needs. | As strict: a merge deletes no log, so only expiry ends the wait, and the point must then be unoffered while its image keeps its hashes. |
| `test_scrub_repairs_damage_that_no_client_reads` | For an image, a logged repair per flipped bit also ends the wait. The repair of a trimmed record is stored in the manifest, and leaves the byte in the segment. The repaired copy must still serve the image alone. | As strict: no client reads before the wait ends, and `check_alone` still compares every byte. |
| `test_no_file_is_accessible_to_other_users` | It skips a file that is deleted before its `stat`, as it did for one deleted before `exists`. | As strict. |
| The clicks of `harness/dashboard.py` | A click that misses its element, because a poll has moved, replaced or disabled it, is cancelled and repeated. The element gets exactly one real click. | As strict: only a click that reached no handler of its element is repeated. |
| The fault harness's `suspend_faults` | It also suspends the archive's faults. `unmount_archive` could remove the directory during the export of a healing check, which requires that no fault is in force. | As strict: it establishes the healing check's precondition. The archive's faults still run in every other phase. |
| `test_broken_ordering_is_detected` | It and its control check 100 points instead of 40. With ASan, none of the 40 had an `order` violation. In three normal runs, 36 to 43 of 100 had one. | As strict: the correct build passes the check that finds the bug. A first version checked 400 and 40 points, and was rejected. |
| `test_online_checks_detect_wrong_points_and_listings` | It repeats `check_bookmark`, which returns without a verdict after its timeout of 5 s. | As strict: the other checks must still detect the first falsified answer. A first version repeated them all, and was rejected. |
| `test_bandwidth_limit_slows_its_group_until_it_is_lifted`, and three other tests with a limit | They wait until the source site has the limit. With the source etcd suspended, 8 MiB took 1.7 to 4.7 s instead of 8 s, and 4 of 6 runs were below the bound of 4 s. | As strict: the wait establishes the precondition, and the bounds are unchanged. |
| `test_synchronous_repair_is_exempt_from_the_bandwidth_limit` | The timeout is 24 s instead of 8 s. With the limit, the hashes would take 32 s. | Looser, and valid: with [the bug](bugs/bandwidth_limit_delays_synchronous_repair.md), the repair took about 30 s, and load only lengthens that. |
| `save_data_directory` | It makes a sparse copy. Copying etcd's preallocated logs suspended the nodes for up to 8 s, and the resulting view changes failed the next two tests. | As strict: the copy has the same content. |
| `restore_directories` | A restore of every appliance also removes their commit markers, as the reboot would. With a marker of a later view, the copies wait for `copy declare-lost` by design. That was the stream without a primary in `test_restored_site_adopts_the_changes_that_the_source_site_knows[failback]`. It also starts each node, because `cluster up --timeout 2s` starts no appliance if etcd takes longer. | Valid: it applies only if every appliance is restored, as three other restores in that file did already. `test_unwitnessed_loss.py` covers a surviving marker. |
| `test_late_copy_discards_its_failover_of_a_repeated_generation` | It restarts the restored appliances if their view does not exceed the late copy's. That copy had view 3 beside etcd's view 2 in one run, and waited for `site recover` by design. | As strict: it establishes the precondition. `LateCopyWithALaterViewDoesNotReplaceTheCopyOfARestoredSite` covers the other order. |
| Three `test_point_before_a_bulk_overwrite_*` tests | They skip a kept point that is dropped between its listing and its opening. The intact point must still open. | As strict: a skipped point must be refused and unlisted. |
| `test_final_cut_is_addressable_by_its_point_and_costs_no_generation` | It holds its last bookmark, which a retention of 1 s could trim before the image opens. | As strict. |
| The TCP tests of `test_lost_clients.py` and `test_nbd_clients.py` | Their port is below the range of `cluster up`. One deployment had assigned port 10809 to a node. | As strict. |
| The `start_cluster` fixture | Its splitters have a `grant_timeout` of 1 s instead of 70 ms. At load averages of 120 to 170, about 1% of 960 clusters logged a grant timeout without a fault of the sequencer. Its gap would fail any test that lists writes or requires one range. The four files with faults of the sequencer, the fault harness and the guests keep 70 ms. No check has changed. | Looser in timing, and valid: the gap is documented, and `test_one_late_grant_leaves_no_gap` still shows it. On review, `test_balancing.py` keeps 70 ms too, because it moves sequencers under load. The other system tests now rarely meet an unnumbered write. |
| `many_hosts` | Requests may fail from the stop of its hosts on. | Looser, and valid: a stopping splitter may fail a request, and the other scenarios that stop one allow that. The bound on the attachment and the image checks are unchanged. |
| The simulation's `record_host_crash` | After a power loss during a switchover, production may keep an unflushed write that the old disk has lost. | Looser, and valid: the switchover's cut can precede the power loss. It applies only to the active direction during that command, and flushed writes must still survive. |
| The simulation's `roll_back` | After a loss of etcd, the operator runs `volume accept --keep recovery` if the rollback is refused for a partly overwritten volume. | Looser, and valid: [that remainder](bugs/restored_etcd_cancels_overwriting_rollback.md) is in the runbook. The rollback must still end with the target's content, and `lost_rollback_phase` checks the error's text. |
| `test_added_appliances_take_sequencers_coordinators_and_copies` | It waits 420 s instead of 120 s for an even site. With injected stalls, an appliance was marked as slow, which by design keeps sequencers from it for 300 s. | Looser in timeout, and valid: the mark is by design, and the test asserts the final distribution, not its speed. A balancer that needed over 120 s without a mark would now pass it. |
| `test_copy_that_is_deleted_while_open_is_rebuilt` | It also waits for the backfill of every stream. In one run it killed the other appliance before the second stream had detected its deletion. | As strict: the wait establishes the precondition, and adds a check. |
| `test_snapshot_with_a_dropped_write_is_refused` | It only waits for the refusal, which was already its one passing outcome. It also took a point that is not provisional for an acceptance, but a stopped host's group offers one until the host attaches. | As strict: a snapshot that is trusted now fails the test by its timeout. |
| `test_many_streams_of_one_host_share_a_small_buffer`, `test_backlog_survives_restarts_until_an_operator_discards_it` | The same writes come from loads of 100 writes each. With random stalls of up to 0.4 s, one long load issued its overdue writes at once and overflowed the buffer of 8 MiB. The average rate is lower, because each load has to start. | Looser in workload, and valid: both test a backlog, not a burst. With [its fix](bugs/many_spilling_streams_overflow.md) disabled, the first still failed in 3 of 3 runs. |
| `test_a_point_before_a_repeated_overwrite_is_kept_and_works_with_every_command`, `test_point_before_a_bulk_overwrite_outlasts_the_others_at_the_default_limit`, `test_point_before_a_bulk_overwrite_stays_beside_a_paused_host` | They idle for at least 20 s before the overwrites, instead of 3 s, 10 s and 10 s. The first lost its point at a load average of 200, when its overwrites were up to 5 s apart; the documented limit for a pause is half of the idle time. No check has changed. | Looser in workload, and valid: the promise depends on that ratio, and the idle time keeps it under load. The kept point must still have the intact content. |
| `test_site_recovers_its_archived_bookmarks` | After the restore, it waits for the archive to resume before it creates the next bookmark. That bookmark could fall into the gap before the next snapshot, and was then never listed. No check has changed. | As strict: the wait establishes the precondition, and the restored bookmark is checked as before. |
| The simulation's `check_application_bookmark` | After a loss of the source etcd, the point of a bookmark that failed for a reused term may be offered, if its time differs from the reservation's. `archive` 91028014 showed that. | Looser, and valid. The reviewer rejected a first version, which trusted the product's reason, and proposed the comparison of times. |

## Changes from `205d0bbf` to `701295ec`

The verdicts are model-labelled, by an independent reviewer that wrote none of these changes. They come from reading. No simulation check has changed.

| Test | Change | Verdict and reason |
|---|---|---|
| `test_restore_without_site_recover_exports_no_lost_history` | As an expected failure, it required the new history's bytes at a reused number, immediately after the reuse. It now waits for the archive to resume. It then requires an error if the site has reused the number, and otherwise the lost bytes from both the site and the export. | Looser, and valid: the site and the export still must not give different bytes, and `test_reused_point_is_exported_only_by_bookmark_or_time` forces the reuse and requires the new bytes at the site. The interval before the archiver's detection is no longer checked. An export gives the lost bytes then, which the fault model states. |
| `test_bookmark_of_a_reused_point_is_refused` | The archive is unreadable during the second history. Otherwise the site now begins a higher term before it reuses the point. No check has changed. | As strict: it establishes the precondition. |
| `test_passive_direction_of_a_healthy_group_is_not_critical` | It is no longer an expected failure. It requires `unknown` instead of anything but `critical`, at both sites, before and after a switchover. | Stricter |
| `CopiesWithDifferentCorruptBlocksLoseNoBlock` | It is no longer an expected failure. It compares the whole image on each copy instead of counting unreadable blocks. | Stricter |
| `MissingStateFileRevokesTheImageBeforeItsCheckpointIsSaved`, `MissingStateFileOfAWrittenChildRevokesTheImage` | The first is no longer an expected failure. Their helper takes the lost path, whose default is the same file. | As strict |
| `test_volume_that_was_removed_since_the_backup_is_removed_again_before_the_failback` | It waits for the host's release of the volume before it cuts the link. | As strict: `volume remove` does not wait for the host, and the expected refusal needs the release. |

## Changes after 0.6.0

The verdicts are model-labelled, by testers that wrote none of these changes.

| Test | Verdict and reason |
|---|---|
| `test_archived_point_reuse.py` | Looser in three checks, which were restored after the review. |
| `test_recovery_etcd_restore.py` | Looser in one assertion, which was restored after the review. |
| `test_failing_seeds.py` | Deleted, and valid: the scenario `takeover_vote` forces the race that its seeds hit by chance. |
| `workflows.cpp`, `test_bad_clients.py`, `test_placement_space.py` | As strict |

## Later changes for 0.7.0

The verdicts are model-labelled, by a model that wrote none of the reviewed changes. They cover the changes up to `fd3d7c31`, and come from reading. The tightened checks were run, and the next section reviews them.

| Test | Change | Verdict and reason |
|---|---|---|
| `workflow_scenarios.cpp` | Judged looser, then tightened: it accepts only a ping timeout with an unknown outcome. | Looser than a refusal, and valid: the client cannot know the outcome, and the later checks still run. |
| `tools/faults/upgrade.py` | The rolling case has changed for cluster version 5. | Stricter: from 0.6.0 on, a synchronous group stays synchronous. Earlier releases keep their checks. |
| The simulation's `disk_liveness` | New, and relaxed twice before its first commit. | Valid, with a limit: it ends `full_disk` and the faults of copies' reads before its failover, so it checks no failover under them. |
| `test_change_to_synchronous_mode_keeps_a_stored_backlog` | Its cluster had no spill, so it stored no backlog and could never pass. It now has one. | As strict: it establishes the precondition. |
| The simulation's `partial_rollback` | For an asynchronous group, the model's restore moves from the start of the overwrite to the rollback's end, where the gap now is. It also checks the ends of every range. | Stricter: it checks the points during the overwrite, and bounds the gap of an undisturbed rollback. |
| The simulation's `upgrade` | Its wait for a fault has changed. | Looser, and valid: it waits only until a new host has stored a cluster version that the next release supports. It missed a host with a replaced disk, which then could not start (`site_loss` 10). Such a host now counts as new. |
| `test_late_grant.py` | It required an acknowledgement during the sequencer's stall and no gap, which is [impossible](late-grants.md). The stall now ends after 0.3 s, and a second test covers an endless one. | Looser in latency, and valid. The second test requires the exact gap. |
| The simulation's `source_failure`, and `GrantTimeoutStallsOneWriteAndNeedsNoResync` | The limit of 100 ms per write is now `grant_timeout` plus 30 ms. Even seeds keep 70 ms, and so the old limit. | Looser, and valid: it is the documented bound. But scenarios that reset their settings lost the 70 ms, and on odd seeds `sequencer_handover` and `noisy_network` accepted waits of 1 s. Tightened: both require under 100 ms, and only `gap_causes`, whose checks assume the default, omits 70 ms. |
| The simulation's `stalling_sequencer` | Unchanged for even seeds. With the default timeout, five stalls of 150 ms must keep the sequencer, and six more must replace it. | As strict for 70 ms, and two-sided for the default. |
| `coverage_tracker_test.cpp` | `CloseOnUnnumberedAck` required another request after a late write. `OpenAtLastLateWrite` and a case with a term switch replace it. | As strict: the range must open at the late write's GSN, and not below it. |
| `fake_site.cpp` | A held sequencer fails requests for watermarks as timed out. A refusal now means that the term has ended. | As strict. Two new tests cover refusals. |
| `CorruptInheritedFieldHidesNoWatermarkFrame` | It scanned a raw file without a prologue. It now reopens a journal, for every byte of the header instead of one. | Stricter for an only member at cluster version 5. It covers no other copy. |
| `OnlyMemberRestartsWithAnUnreadableUnindexedHeader` | Runs at cluster version 5, and also checks the whole image. | Stricter. The fix needs that version. |
| `test_shared_corruption.py`, `test_recovery_corrupt_headers.py`, and the lost blocks of `test_verify.py`, `test_rollback_outcome.py` and `test_archived_history.py` | They damage two sectors, or the parity too, since one sector is now restored. The assertions are unchanged. A block that lies within one sector, about 1 in 1,000, skips the test. | As strict: the damage grew, and the outcomes stay. The skip depends only on the block's offset, and none of the four tests that have it skipped in one run. A format that aligns blocks would skip them always. |
| `WrittenImageTakesNewConnectionsAndWritesWithoutEtcd` | Looser: it first waits for a witness, since an image's write now needs a record. | Looser, and valid: the promise requires a witness, and the changelog has the lost availability. `WriteWithoutAWitnessWaitsForEtcd` covers the other case. |
| `test_image_that_has_lost_a_write_is_revoked[False]` | It expected an acknowledgement and then a revocation, which no surviving state could cause. It now expects no acknowledgement. | As strict: the image must also keep its last acknowledged block. |
| `test_warning_about_an_image_ends_with_its_next_write` | An empty witness causes the warning, instead of a write without etcd. | As strict: only the trigger has changed. |
| `EtcdFromDuringTheCreationErasesNoWrite`, `SoleChildRecoveryTest` | They restore old catalogs, or fail their writes only briefly, since a first write now waits for the catalog. | As strict. The case with a missing directory keeps the current catalog, which is the fix's only evidence. It fails without the wait for the catalog. |
| `test_resync_that_arrives_after_a_later_one_is_held`, `test_hold_includes_a_host_whose_backlog_arrives_later` | They establish their precondition, that no checkpoint has synced the unflushed writes before the power loss. No check has changed. | As strict: the first repeats only its setup, if the volume's file still has the writes. After a checkpoint, the second still checks the other host's backlog. |
| The simulation's step `site_loss` | Looser with the fault `clock` only: the operator resolves a site conflict, which a clock step can now cause. | Looser than its reason: it accepted a conflict whenever the fault was enabled, even without a step. Tightened: a clock of the old hosts or of their journal's appliances must have an offset. The needless conflict is a documented cost of the fix. |
| `TrimBacklogTest` | Replaced: a backlog now sets a rate limit, instead of counting towards the log limit. Stalled and failing trimming still stop no append. | As strict for the new mechanism. |
| The simulation's `disk_liveness` | Stricter: with slow reads, it requires a quarter of the normal rate instead of one write. | Stricter |
| Every check of a group's `journal_bytes` against 1.25 × `journal_size` | Unchanged, but looser in effect: that field now excludes the backlog. The scenarios with small disks, and `BackupThatTrimsSlowlyPacesAppendsBeforeItsDiskFills`, check the files. | Looser than its reason: a copy that never deleted its log would pass. Tightened: `oversized_journal`, the `retention` scenarios, `test_initial_copy.py` and three tests of `test_retention.py` now apply their limit to each copy at their end. The fault harness still checks only the group's field, and no system test bounds the backlog under load. |
| `test_stalling_successor_is_replaced_as_soon_as_the_first_sequencer` | It uses the default `grant_timeout`. The even seeds of `stalling_successors` cover 70 ms. | As strict |
| `test_scrub_reports_a_damaged_manifest` | Now `test_scrub_replaces_a_damaged_manifest`. Stricter: a failing scrub no longer passes it. | Stricter |
| `test_health_reports_unarchived_history_after_a_switchover` | It waits for the reason's text instead of 65 s. | Stricter |
| `SetsNoHorizonForCoverageBelowTheTrimPoint` | Replaced by two tests: the horizon is set below the trim point while it helps, and is removed when it does not. | As strict |
| `TakesAPrimaryFromABackloggedApplianceAndDoesNotReturnIt`, `RelievesAnApplianceWithHalfTheSpeedOfTheOthersUntilItKeepsUp`, `ReliefPutsNoTwoBusyStreamsOnOnePairOfASmallSite` | Their copies have 100 GiB instead of none, because small copies now [move before primary roles](slow-appliances.md). The assertions are unchanged, and new tests cover small copies. | As strict |
| `test_full_store_expires_history` | Stricter: it also exports a later point. | Stricter |
| The `start_cluster` fixture | Five files that ran with the default of 70 ms now run with the default of 1 s, as the fault harness does. | Looser in workload, and valid: they test the default, and no check has changed. Short stalls of real processes no longer cause unnumbered writes. |
| `test_queued_bookmark_keeps_its_name` | It requires a refusal of the second bookmark. | Stricter |
| `test_point_of_a_restored_site_keeps_its_size_when_a_lost_growth_returns` | It also checks the salvage image and a new point. | Stricter |
| `JournalHarness` | Even seeds write the new segment format. | As strict: odd seeds keep the previous one. |
| `LateRequestIsRepeatedBeforeTheGrantTimeout` | Its limit is 35 ms instead of half of `grant_timeout`. | As strict: that is the previous value. |
| The scenario `link_cut_old_disk` | In 2 of 400 seeds, the clients of the old volume overwrote every block in which it differed, so nothing could refuse it. The old volume is then put back once more. | As strict: every assertion still applies to every seed. |
| `SpareSpaceExcludesTheGrowthOfTheLog` | The excluded growth ends at `journal_size` instead of 5/4 of it, because [garbage shares that quarter](short-disks.md). | As strict: it is still an equality. `SpaceShareTest` and `SpaceThatGarbageHasTakenLowersTheAllowance` check that appends cannot take the same space. |

## From `fd3d7c31` to `88ab18ba`

The verdicts are model-labelled, by a model that wrote none of these changes. It read each hunk that removes or replaces a line, and the checks that the previous review had tightened.
The tests that earlier reviews left looser have [their own entry](loosened-tests.md).

| Test | Change | Verdict and reason |
|---|---|---|
| The previous review's checks: `sequencer_handover`, `noisy_network`, `site_loss`, the limits on each copy's `journal_bytes` | Tightened | Stricter, and valid. The limit of 100 ms is in simulated time. A clock step is never undone, so `site_loss` cannot miss one. The fault harness still checks only the group's `journal_bytes`. |
| `workflow_scenarios.cpp` | It accepts only a timeout with an unknown outcome. | Stricter than any unknown outcome, and valid. It matches the text of every RPC timeout, not only that of a ping. |
| The simulation's `upgrade` | A host with a replaced disk counts as new. | As strict: it establishes the precondition. |
| `link_cut_old_disk` | It puts the old volume back if its outdated blocks were all overwritten. | As strict: every seed must still end in a refusal. |
| `RequiresALagAndAFasterPeer` | A disk counts as slow [from a lag of 2 s](bugs/disk_stall_removes_copies.md). | As strict for the new threshold, which it brackets more closely. |
| `gap_causes` | A clean restart or a drain of the sequencer's appliance may leave no gap. | Stricter |
| `test_recovery_of_etcd_alone_loses_no_synchronous_write` | Looser: it restarted every appliance, and required host0's later write while host1 stayed down. A [restore](possible-restores.md) looks the same. It now requires that write with running appliances, and every earlier write after a restart without the source site. | Looser, and it hid a new limit of P1. The earlier case is back as the expected failure `test_failover_after_a_restart_with_an_empty_etcd_has_every_synchronous_write`. |
| `test_next_source_coordinator_knows_of_the_writes_that_a_restore_has_lost` | It omits `site recover`, whose own record now preceded the one that it waits for. The source site is then the only evidence. | Stricter for its subject: the record can now come only from the source site. Its siblings still run `site recover`. |
| `test_failover_without_a_host_switches_over` | As an expected failure, it required the switchover alone. It now requires a refusal, and runs `volume remove` first. | Looser in that step, and valid: the refusal names the command, which ends the protection of a volume. Stricter in content: the excluded volume must stay unchanged. |
| `test_takeover_after_the_loss_of_the_other_site_and_of_the_local_etcd` | It was an expected failure. It now waits until the source site has had 2 s to store the failover. | Stricter in content, and the first takeover must succeed. Looser in workload: a loss of etcd within that time is not checked. |
| `test_client_of_a_failover_that_a_restore_has_lost_is_stale` | It has a new case, and repeated the failover in every case. | Looser than its reason. Restored: only the new case, which has failed over before, repeats it. |
| `test_group_has_a_status_while_a_reinstalled_site_lacks_an_appliance`, `test_rollback_of_one_volume_does_not_wait_for_the_discarded_writes` | They were expected failures. The first waits 20 s for its reason, and the second 30 s instead of 4 s. | Looser in timing, and valid: the appliance stays away, and the backlog needs 4 minutes. The case with a second volume is still expected to fail. |
| `test_synchronous_rollback_of_one_volume_is_cancelled_after_the_vote_in_async_mode` | The reason no longer asks for `group set-mode async`. | As strict for the new behaviour. Its synchronous sibling now passes, and checks the content. |
| `test_deleted_state_file_allows_the_failback_of_a_replaced_volume`, `test_failover_after_a_forced_takeover_is_refused_without_the_source_appliance` | Each is now a case of another test. | As strict |
| `FilesOfThePreviousVersionRefuseAnOldEtcdUntilTheyAreConverted`, `ViewChangeTest` | `etcd-progress` is replaced by the barrier for 0.5.0 instead of removed. | As strict: the barrier's entries are checked, and the file belongs to the appliance. |
| `PairedRun` | It moved to files of its own. | As strict: the sorted lines lack only three declarations, which changed with the move. |
| `run_load`, `tools/faults`, `test_plan_checks.py`, `test_status_verdicts.py`, `test_status_known_issues.py`, `test_late_writes.py`, `test_previous_release.py`, `test_restored_site_hosts.py`, `control_mirror_test.cpp`; the expected failures that pass | More cases or checks | Stricter |

## Dashboard sessions and the barrier

| Test | Change | Review |
|---|---|---|
| The sessions of `ApiServerTest`, `test_access_control.py`, `test_operator_role.py` and `test_large_site_is_paged_and_filtered_with_the_worst_first` | Their requests also send [the session's key](bugs/session_cookie_reaches_other_ports.md). No assertion has changed. | As strict. A new test refuses the cookie without its key, and both origin checks remain. |
| `EveryOperationHasACommandWithAllOfItsArguments` | It exempts `revision.commit_barrier`, like the other operations that only the client sends. | Valid: no command should send it, and `test_api.py` calls it. |

`failover_ready_during_long_resync` first required no status without a ready failover, and now allows six. That held only for seven of nine seeds, so any change of timing could have failed it. The code before its fix gives 10 to 14.

`fill_disks` allocates 1 MiB at a time. One allocation of all free space failed for over two minutes while an appliance wrote, so `test_copies_leave_a_disk_that_stays_full` began with 84 MB of copies. The disks end as full as before.

A model that did not write it judged the first of these two a limit on a known bug, and no proof of a fix: a failover is still impossible at times, and `resync_ends_on_nearly_full_disks` is the expected failure. The second changes no check.

A second such model agrees: six is a fitted bound that still fails the earlier code. The count omits a status that fails altogether.
It also reviewed two more tests. `test_archive_has_one_history_after_standby_hosts_are_added_again` is stricter than its expected failure, with a second switchover.
`RelievesOnlyTheSlowestAppliancesWhileEveryOneIsSaturated` was replaced by a looser test: the healthy streams have no backlog. No unit test now requires relief while every stream has one.

## Intermittent failures

| Test | Change | Review |
|---|---|---|
| `test_unconfirmed_resyncs_leave_a_bounded_number_of_unlimited_holds` | It also restarts the source appliance, because [the relay may deliver the write](intermittent-failures.md). No assertion has changed. | As strict: the restart establishes the lost write that the test needs. |
| `test_appliance_fitness.py` | The setup waits up to 360 s instead of 120 s for the preferred primaries. The limits after each cut are unchanged. | Looser in the setup's timing, and valid. It no longer notices an appliance that wrongly counts as slow for 5 minutes. |
| The guest tests | A guest has one vCPU instead of two, because [the emulator hangs](bugs/guest_hangs_during_boot.md) with two. No step or limit has changed. | Looser in workload, and valid for an emulator's bug. No test now runs the kernel's NBD driver, or the supervisor, on two CPUs at once. |

## Backlogs in rollbacks, mode changes and catch-ups

| Test | Change | Review |
|---|---|---|
| `test_discarding_rollback.py` | The tests lifted the bandwidth limit once the log showed the discarding, or after 4 or 30 s. The rollback must now end under the limit, before the backlog has arrived. The expected failure required that a shared backlog is never sent, and now only that the rollback does not wait for it. | Stricter for the wait. Looser for a shared backlog, which is still sent afterwards; the content of both volumes is checked. |
| `partial_rollback`, `partial_rollback_points` | The bound of the gap is lower. | Stricter |

## Possible restores

| Test | Change |
|---|---|
| `test_failover_after_a_restart_with_an_empty_etcd_has_every_synchronous_write` | It expected a plain failover to succeed, which [no evidence allows](possible-restores.md#no-evidence-always-suffices). It now requires the refusal, and every write after each of the three remedies. |
| The restores of `test_restored_site_hosts.py` in which the source site may not know of the loss | If the failover is refused, they repeat it at the point that the refusal names. The expected content and warning are unchanged. |

A model that did not write these two reviewed them. The first is valid for the new refusal, and checks the content after each remedy.
The second is looser than its reason: `fail_over_after_write_of_host0` also accepts a refusal where the source site has reported the loss, so a needless one would pass there. It hides no wrong content.

## Sessions and the catch-up

| Test | Change | Review |
|---|---|---|
| `WritesAfterAChangeToSynchronousModeDoNotWaitForTheStoredBacklog` | It writes once more before it counts the sessions, because a session now begins one round trip later. | Looser by one write, and valid: the count must still be exactly one. |
| `EndsACatchUpWhoseCoverageStops` | The first sample now counts as progress, and must expire after 5 s too. | As strict for the new rule, with a second expiry. |

## The archive's clones and full directories

| Test | Change | Review |
|---|---|---|
| `test_name_is_refused_beside_an_exact_clone_that_started_before_production` | It used a copy of the files, which now leaves the name to production, and waited up to 90 s after the drill for the refusal. It uses an exact clone, and needs the refusal during the drill. | Stricter in timing. Looser in that the drill must have noticed production before it ends. The earlier copy is now a case of the next test. |
| `test_drill_that_starts_first_leaves_the_name_to_production` | It also runs with equal machine identifiers. | Stricter |
| `test_store_that_unequal_hosts_have_filled_resumes` | It was an expected failure that waited 180 s for all 500 MiB, which the expiry of a directory of 80 MiB cannot pass in that time. With the same writes, it waits for five points in the first 105 MiB. | Looser in workload: it shows progress beyond the directory's size, but not that the backlog ends. It checks no content, as before. |
| `test_points_that_were_trimmed_since_the_snapshot_are_not_listed` | It checks the first listing instead of waiting. | Stricter |
| `test_import_offers_the_bookmarks_of_both_directions` | It was an expected failure that needed a warning and a listed bookmark. It needs no warning, and the right bytes in images and a failover. The earlier checks moved to `test_import_offers_the_other_direction_after_a_growth`. | Stricter |

## Expected failures of hosts

| Test | Change | Review |
|---|---|---|
| `test_restored_etcd_does_not_cover_for_a_host_that_has_run_since` | It has a case without a witness, which is expected to fail, so one assertion became `pytest.fail`. | As strict |
| `SampledDigestRefusesAnOldFileAndDoesNotConfirmTheCurrentOne`, `VerificationTest`, `RollbackTest` | Their steps moved into shared fixtures. No check has changed. | As strict |

## A copy without a manifest

| Test | Change | Review |
|---|---|---|
| `CopyWithoutAnIntactManifestIsAwaited` | That copy now supplies the block from its segment, which `CopyWithoutAnIntactManifestSuppliesTheBlock` checks. So the block is corrupt there too until the manifests are restored. The checks are unchanged. | As strict for the new behaviour. It restores both manifests instead of one. |

## Events of running commands

A command now has a `started` event until its outcome replaces it.

| Test | Change |
|---|---|
| `test_event_of_a_long_command_has_its_outcome`, `test_overwrite_of_a_standby_disk_is_a_destructive_event` | They wait for the outcome instead of any event. The first also requires that it is the only event. |

Models that wrote neither judged both stricter: the second now requires the outcome `succeeded`.

## From `fe8516e5` to the release of 0.7.0

The verdicts are model-labelled, by a model that wrote none of these changes. They come from reading each hunk that removes or replaces a line.
It also wrote the verdicts under [Intermittent failures](#intermittent-failures), and agrees with the later sections. They omit these changes:

| Test | Change | Verdict and reason |
|---|---|---|
| `test_source_appliances_that_stop_before_a_restore_know_of_its_lost_writes` | It waits up to 60 s for the record of the loss, instead of sleeping for 3 s. | Looser in timing, and valid. Stricter in content: the record is required. |
| `test_failover_warns_of_lost_writes_if_the_backup_precedes_synchronous_mode` | It waits 60 s instead of 30 s for that record, through a shared function. | Looser in timing only |
| `ApplianceProxies` | Several cuts take effect together, and a client is identified only after a cut. | Looser in workload: these tests no longer cut an appliance's peers one by one, which [can leave it as a stream's only member](intermittent-failures.md). |
| `JournalHarness::check_labels` | It accepts any correct `backward` label in a reply, or none. | As strict for the earlier fields. It cannot notice a missing label, which `test_time_that_a_fast_clock_has_passed_resolves_with_a_warning` does. |
| `test_discarding_rollback.py` | Each site has one appliance. | Looser in workload, and valid: the two volumes must share a stream. The cases with one volume did not need that. |
| `test_latest_point_is_not_in_a_trimmed_gap` | It was new, and now waits for the status to equal the archive's last point, instead of comparing them once after 10 s. | Looser: a wrong point passes if it is corrected within 120 s. |
| `test_log_expires_beside_silent_hosts` | It was new, and was deleted when [its fix was undone](bugs/archived_point_in_a_gap.md). | Valid: `test_log_expires_beside_a_silent_host` is the expected failure. |
| The imports of `test_switched_groups.py` | Each direction gets one write of 1 MiB instead of a load of 100 operations. | Looser in workload; the hashes of both directions must still match. |
| `gap_causes`, `link_cut_mode`, `link_cut_late_start` | They draw a new fault or variant, so each seed has another schedule. | Stricter in workload. No bound has changed. |
| `find_largest_takeover` | It counts each member's own standby. | As strict: without overrides, that is the stream's standby. |
| `shut_down_ext4`, `wait_for_suspension`, the fixture `group_audit`, the split of `journal_scale_test.cpp` | An `ioctl` replaces `xfs_io`; shared functions; moved tests | As strict |
| `test_store_that_fills_during_a_gap_keeps_its_newest_point`, `test_site_that_is_rebuilt_empty_gets_its_bookmarks_back`, `test_delayed_deletion_keeps_a_later_hold_of_the_passive_direction`, `CommitFailsIfTheClusterThatTookItWasReplaced`, `count_limits`, the case `emptied` of `test_restored_site_hosts.py` | They have more cases or checks, or are no longer expected to fail. | Stricter |
