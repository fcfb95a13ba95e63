# Release checks of 0.6.0

## The release candidate `7c71eca6`

It is not the final source. Its source catalog made the simulation nondeterministic and failed 11 of ctest's scenarios, so `2cbcf1b2` removes it.
That reopens [the refused takeover](bugs/takeover-without-the-source-etcd.md).

The checks ran side by side on 32 cores, mostly at a load average of 300 to 680. The diagnoses and the tester are models'.

| Check | Result |
|---|---|
| `scripts/check-upgrades` | Passed for f78626b, ef0524e, 9c01e83 and a302b08, at the first attempt |
| The 205 regression scripts | All ran once. 182 held unchanged, 10 held as adapted copies, 2 have no trigger, and **11 failed** |
| ASan with UBSan | **One report, and incomplete.** 236 of 1,097 tests ran: 218 passed, 15 failed, 2 failed as expected, 1 was skipped |
| TSan | **The same report, and incomplete.** 250 of 1,097 tests ran: 233 passed, 13 failed, 2 failed as expected, 2 were skipped |
| The tester's own record, in both modes and directions | No violation in 391,088 writes, 1,008 images and 650 faults. The sites healed 19 of 19 times |
| The tester's seven finds | Two are fixed. **Five are open**, and three of those give wrong or stale data |
| `check-faults` | The archive runs were still in progress at the time of writing, and no switchover run had been reported |

### Regression scripts

They reproduce the bugs of 0.4.0 and 0.5.0 on real processes, and are not in this repository. Both scripts for the losses and wrong answers of 0.5.0 held.
Three of the five for its faults that stop the main job held; the other two are the first rows here. No failure was repeated, so overload is inferred, not shown.

| Failed scripts | Symptom |
|---|---|
| `bookmarks_prevent_appliance_start` | No failover within 90 s of the restart. It held on `3d571105` |
| `test_image_reads_evict_copies` | No copy was removed, but the primary changed three times, and 1 of 11 samples was not ready for a failover |
| `thinning_fills_disk` | **Open.** Disks of 160 MiB filled twice. Earlier it failed in 2 of 4 runs, and in 1 of 3 of a302b08. Not diagnosed |
| `configuration_error_mounts_backing_device`, `initramfs_activates_backing_device`, `late_udev_link_exposes_backing_device`, `lvm_snapshot_takes_uuid_link` | Emulated guests exceeded 900 s |
| `late_dns_disables_appliance`, `partial_rollback_of_many_volumes_aborts_splitter` | Timeouts in the setup, and in `cluster start-node` |
| `second_splitter_discards_salvage_image`, `repeated_verify_hides_mismatch` | The script's own timeout; a setup that found no appliance connected to its client |

All 13 adapted copies held:

| Scripts | Announced change | Adapted copy |
|---|---|---|
| `block_corrupt_in_both_copies` | `verify` no longer repairs | `--repair` |
| `idle_device_stays_connected_after_restore` | Commands refuse to break a client | `--force` |
| `late_mount_overwrites_state_file` | The warning about a resync that replaced replicated blocks | Deletes the bookmark that it names |
| Six that damage an overlay; three hold unchanged only because they find none | Child streams have replaced overlays | Damages the child's files |
| `waiting_rebuild_accumulates_memory` | The receiver logs `rebuild_started` | Reads that log |
| `declare_lost_while_failed_over_offers_inconsistent_points` | The standby has the writes | Also erases its suffix |
| `authority_replacement_locks_out_etcd`, `revocation_breaks_etcdctl` | As on a302b08, one recovery appliance causes a warning | `--journal-copies 1` |

As on a302b08, the triggers of `unopenable_write_log_discards_deferred_writes` and `test_image_joins_production_btrfs` are gone or refused.

### Sanitizers

The report is [a use after free in a splitter that exits with hung storage](bugs/final_checkpoint_outlives_its_stream.md). It is open.

The schedule was a mistake. With 4 workers per sanitizer, a test had taken 13 to 15 s on average. The final run had 22 workers, half of which took the longest tests first,
beside 10 regression scripts and the other checks. Those tests also use the most CPU, so the average rose to about 100 s, and the run was stopped to free the machine.
The other 26 failures had no sanitizer report. They were not repeated, so only their symptoms are known:

| Count | Tests | Symptom |
|---|---|---|
| 15 | `test_fault_harness.py` | Timeouts: 600 s for the test, or 180 s for a healthy group at 500 writes/s |
| 1 | `test_archive_restores_exactly_after_random_faults` | The archive's directory was absent at the export. One of the harness's faults removes it |
| 5 | `test_point_before_a_bulk_overwrite_*` | The expected point was not kept, or did not open. These tests bound the pauses between their overwrites |
| 2 | `test_open_image_outlasts_the_expiry_of_its_point`, `test_journal_stays_within_its_bound_while_a_copy_returns_at_full_load` | Timeouts |
| 1 | `test_restored_site_adopts_the_changes_that_the_source_site_knows[failback]` | A stream had no primary copy for 2 minutes, which may be a bug of the product |
| 1 | `test_broken_ordering_is_detected` | No checked image had a violation |
| 1 | `test_expanded_row_and_focus_stay_with_their_image` | The browser's click hit another element |

The most complete run is therefore that of `6a5b5eef`, which precedes the last fixes:

| Build | Run, of 1,091 | Passed | Expected failures | Skipped | Failed |
|---|---|---|---|---|---|
| ASan with UBSan | 1,005 | 974 | 13 | 14 | 4 |
| TSan | 870 | 840 | 14 | 14 | 2 |

| Failed test | Cause |
|---|---|
| `test_stop_with_a_hung_write_detaches_and_exits`, in both builds | The use after free |
| `test_splitter_at_its_descriptor_limit_keeps_a_lost_client` | A false report: UBSan needs a free descriptor to check a vptr. A correct program of three lines gets the same one. Now skipped with UBSan |
| `test_short_connections_stay_within_the_buffer_size` | Resident memory grew by 148 MiB with ASan's quarantine, and by 38 MiB with one of 1 MiB. The assertion is now skipped with ASan |
| `test_one_late_grant_leaves_no_gap` | An expected failure passed, probably because SIGSTOP had not taken effect. `suspend_nodes` now waits for that |
| `test_point_before_a_bulk_overwrite_during_a_link_cut_stays[None-12]`, with TSan | The final build replaced the program during the test |

The guest tests cannot run with a sanitizer: their harness requires a build without one.

## Earlier failures

| Commit | Check | Failure |
|---|---|---|
| `6c422bd0` | Upgrade from ef0524e | 5 of 10 cases, because [the check omitted a step](bugs/upgrade_check_shares_runtime_directory.md) |
| `16af8390` | Upgrade from f78626b | 1 of 10 cases, in the setup, before the new build had started |
| `6c422bd0`, `16af8390` | Regression scripts | Six failed or timed out at load averages of up to 430, and all held on `3d571105`. One adapted copy failed in 2 of 6 runs, because it killed the appliances one after the other |
| The same | Sanitizers, on under 30% of the tests | No report, and 13 failures: overflows in `test_spilling.py`, timeouts, and two that were not diagnosed, `test_point_before_a_bulk_overwrite_during_a_link_cut_stays[None-1]` and `test_open_image_outlasts_the_expiry_of_its_point` |
| `3d571105` | `.ci/run` in a fresh clone | One test, for three broken links. `scripts/demo` passed |
| `16af8390`, `3d571105` | `check-faults archive`, asynchronous seed 1 and synchronous seed 4 | Points opened inside a listed gap. Neither run of `3d571105` checked its final export |
| The same | `check-faults --mode sync --seed 3 switchovers` | No healing after one site's appliances were emptied and its etcd was restored |

The tester's record of earlier commits had no violation: 1.26 million writes and 1,377 faults in both modes and directions.
