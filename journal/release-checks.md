# Release checks of 0.6.0: upgrades, regression scripts and sanitizers

Each check ran on the development line (6c422bd0), and again on the release candidates 16af8390 and 39dd2f7b. The machine had 32 cores and
a load average of 120 to 430 from other work, so failures that depend on speed say little. The diagnoses are a model's.

## Data of earlier releases

`scripts/check-upgrades`, in passed cases:

| Release | 6c422bd0 | 16af8390 | 39dd2f7b |
|---|---|---|---|
| 0.1.0 (f78626b) | 10 of 10 | 9 of 10 | 10 of 10 |
| 0.3.0 (ef0524e) | 10 of 10 | Not run | 10 of 10 |
| 0.4.0 (9c01e83) | 12 of 12 | 12 of 12 | Not completed |
| 0.5.0 (a302b08) | 12 of 12 | 12 of 12 | 12 of 12 |

The first run of ef0524e passed 5 of 10, because [the check omitted an upgrade step](bugs/upgrade_check_shares_runtime_directory.md).
In the failed case of f78626b, 0.1.0's own `group update` was interrupted during the setup, before the new build had started.

## The testers' regression scripts

The 205 scripts reproduce the bugs of 0.4.0 and 0.5.0 on real processes. They are not in this repository. On 6c422bd0, 189 held unchanged. The others:

| Scripts | Cause | Adapted copy |
|---|---|---|
| `block_corrupt_in_both_copies` | `verify` no longer repairs. Without it, the host resent the block about a second later | `--repair` |
| `idle_device_stays_connected_after_restore` | Commands refuse to break a client | `--force` |
| `late_mount_overwrites_state_file` | The new warning about a resync that replaced replicated blocks | Deletes the bookmark that it names |
| `missing_overlay_overwrites_backup`, `old_overlay_table_overwrites_backup`, `corrupt_overlay_evicts_intact_backup` | Child streams have replaced overlays | Damages the child's files |
| `waiting_rebuild_accumulates_memory` | The receiver now logs `rebuild_started` | Reads that log |
| `declare_lost_while_failed_over_offers_inconsistent_points` | The standby has the writes, so nothing is lost | Also erases its suffix |
| `authority_replacement_locks_out_etcd`, `revocation_breaks_etcdctl` | As on a302b08, one recovery appliance causes a warning | `--journal-copies 1` |
| `unopenable_write_log_discards_deferred_writes`, `test_image_joins_production_btrfs` | As on a302b08, the trigger is gone or refused | None |
| `configuration_error_mounts_backing_device`, `initramfs_activates_backing_device`, `late_dns_disables_appliance` | Emulated guests: two exceeded 900 s, and in the third a failover did not complete | None |
| `thinning_fills_disk` | **Open.** Disks of 160 MiB filled briefly in 2 of 4 runs, and in 1 of 3 concurrent runs of a302b08. Not diagnosed | None |

`deleted_overlay_directory`, `corrupt_image_metadata_erases_history` and `corrupt_image_block_evicts_intact_copy` held only because they found no overlay to damage,
so they were adapted too. The first then failed in 2 of 6 runs, which looked like the loss of a salvage image. In the run that was examined, etcd showed that the script had killed the appliances
one after the other: the second had taken over alone before its files were deleted, so the stream rightly waited for `copy declare-lost`. The copy now suspends both first.

The second run completed 192 scripts, about 160 of them on 16af8390 and the rest on 39dd2f7b. It omitted the two without a trigger, and had no time for 11 with guests.
At the first attempt 187 held, including all 13 adapted copies and `thinning_fills_disk`. The same two guests exceeded 900 s again, so they are **unchecked**. Three more failed at a load average of about 350:

| Script | Symptom | Repeated on 39dd2f7b |
|---|---|---|
| `bandwidth_limit_halves_throughput` | 1.3 of 6 MB/s passed | Not completed |
| `bookmarks_prevent_appliance_start` | A timeout in its setup | Not completed |
| `replaced_machine_answers_for_old_name` | A copy was not replaced in time; a second attempt failed in `etcdctl` | Not completed |

## Sanitizers

**No process wrote a report.** The suite has over 1,050 tests, and no run had the time to finish. The second runs took the newest features first.

| Build | Commit | Passed | Failed |
|---|---|---|---|
| ASan with UBSan | 6c422bd0 | 287 | 2 |
| TSan | 6c422bd0 | 295 | 9 |
| ASan with UBSan | 16af8390 | 228 | 0 |
| TSan | 16af8390 | 297 | 2 |

| Failed tests | Symptom |
|---|---|
| Two of `test_spilling.py`, one also with ASan | A resync, because a buffer of 8 MiB overflowed although the spill had room. A spill that is slower than the load is inferred |
| A third one of that file | The backlog grew with the link up, so its spill was never deleted |
| `test_nodes_are_upgraded_one_at_a_time_under_load` in both modes, `test_skew_and_jumps_affect_only_the_labels[sync]` | Timeouts while copies were catching up |
| `test_idle_groups_show_faults_and_fail_over_with_every_write` with both sanitizers, `test_appliance_that_all_peers_reject_gives_up_its_roles_and_commands` | Timeouts while waiting for health |
| `test_point_before_a_bulk_overwrite_during_a_link_cut_stays[None-1]` | The point was not kept. Not diagnosed |
| `test_open_image_outlasts_the_expiry_of_its_point` | An expired point was still listed just after the first object's deletion. Not diagnosed |

## The final product source, `3d571105`

These ran side by side, at a load average of 20 to 190.

| Check | Result |
|---|---|
| `.ci/run` in a fresh clone, with a warm compiler cache | 21 minutes. One test failed, for three broken links, which are fixed. |
| `scripts/demo` in that clone | Passed |
| The six regression scripts that had failed or timed out under load, other than `thinning_fills_disk` | All held. |
| `check-faults --duration 10m archive`: asynchronous with seed 1, and synchronous with seed 4 | **Both failed**, because points opened inside a listed gap. For a gap with the reason `archiving`, the check is probably wrong, since such a gap closes by design. But the product also called such gaps `interrupted`. |
| `check-faults --duration 10m --mode sync --seed 3 switchovers` | **Failed** to heal after all appliances of one site were emptied, and its etcd was then restored. Not diagnosed. |

The same three fault runs had failed on `16af8390`, where the asynchronous one with switchovers passed. A model tester's own record of requests had no violation:
1.26 million writes and 1,377 faults in both modes and directions, of which 106,828 and 92 were on `3f88f076`.

Neither archive run checked its final export. The asynchronous one was stopped before that. The synchronous one had drawn an upgrade, and the harness then exported with
the older program, which rightly refused. That fault of the harness is open.
