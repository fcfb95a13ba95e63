# Release checks of 0.6.0

The final source is `701295ec`. Every check in the first table ran on it, and no product file has changed since. The diagnoses, the reviews and the testers are models'.

## The checks of the final source

They ran side by side on 32 cores, mostly at a load average of 60 to 170.

| Check | Result |
|---|---|
| A tester's own record, in both modes and directions | No violation in 828,606 writes, 1,677 images and 979 faults, with 62 failovers, 77 switchovers, 26 failbacks and 38 rollbacks. The sites healed 89 of 89 times. [Its limits](#the-testers) |
| The simulation | See [the second release sweep](seed-sweeps.md#the-second-release-sweep-of-060) |
| The 205 regression scripts | 190 held unchanged. [The other 15](#regression-scripts) showed no bug of the product |
| `scripts/check-upgrades` | Passed at the first attempt: 10 cases each for f78626b and ef0524e, and 12 each for 9c01e83 and a302b08 |
| ASan with UBSan | No report and no failure. Of 1,139 system tests, 1,105 passed, 17 failed as expected, 1 passed unexpectedly, and 16 were skipped |
| TSan | No report, and **[one failure](#sanitizers)**. Of the same tests, 1,106 passed, 18 failed as expected, and 14 were skipped |
| `scripts/demo` in a fresh clone | Passed |
| `.ci/run` in a fresh clone, which includes `scripts/test` and the drill from the package | **Each of two runs had one failure**: [a race of the placement](bugs/stream_without_primary_counts_as_empty.md), which is open, and then a race in a new test, [now corrected](changed-tests.md). Everything else passed, the drill included |
| `check-faults --duration 10m archive` | Passed with asynchronous seed 1 and synchronous seed 4 |
| The headline and every mode, against 994778c and a302b08 | In [Performance](../docs/performance.md#every-mode) |
| A tester who read only the README and the manual | Protected PostgreSQL under pgbench, switched sites and back, and restored it from the archive by export and by import. The tables matched each time |

The sanitizer runs lack the tests that were added after them, which are expected failures and their controls. `check-faults --mode sync --seed 3 switchovers` was not repeated: [its bug](bugs/takeover-without-the-source-etcd.md) is open.

## The testers

**The record** had nine runs of 440 s, six of them with the default settings. Its checker reported planted stale volumes and reverted writes. 37 background samples could not run, mostly because a bookmark timed out after 3 s.
The volumes had 4 to 16 MiB, and each cluster about 200 writes/s. It drew no power loss, disk corruption, loss of etcd, takeover or volume change, and used neither S3 nor kernel clients; `scripts/check-faults` and the system tests have those.

The testers began on the previous source, `a7d91aa4`, and made ten finds. Seven are fixed in the final source, on which their scripts pass. Three are [known issues](../docs/known-issues.md), two of them in a narrower form.
Failbacks with another writer held in 30 of 30 cases, and 15 random sequences of two or three site restores gave no wrong bytes. No tester tried the last fixes of overlay conversion, image revocation and spare space.

The manual's tester had no `nbd` devices, and used nbdfuse and a local cluster. These observations have no test, and are not diagnosed or not classified as bugs:

- A restored site without its source expires the archive by the backup's `retention`, even if that was raised since, without a warning.
- After `archive import`, `bookmark list` shows a bookmark at a reused point as offered, although opening it fails.
- `archive import` also imports deleted groups, and the status then says that a failover is impossible. The manual describes both.
- `cluster up` retries without output if the archive has another key.
- pgbench made 77 transactions/s on failed-over volumes and about 370 in production, at a load average above 100.
- By reading: a restore moves the group's elapsed time back, which may suspend hourly points, and `find_divergence` is quadratic in the ranges of one term.
- Not examined then: the timeout of the check for newer points on a restored site, and two exports that later held: `test_bookmark_without_a_host_exports_only_the_other_hosts` and `test_time_exports_no_older_point_if_a_stream_is_missing`.

## Regression scripts

They reproduce the bugs of 0.4.0 and 0.5.0 on real processes, and are not in this repository. All 205 ran once on `701295ec`, seven at a time, in 37 minutes, at load averages of 65 to 217.
**190 held unchanged, and 15 did not.** None of those showed a bug of the product.

| Count | Scripts that did not hold |
|---|---|
| 8 | An announced change stops them. Their adapted copies held |
| 4 | They also end in a setup error on a302b08, by its list of bugs. Two held as adapted copies, and two have no trigger |
| 3 | They ended in an intermittent setup error, and held unchanged in each repetition |

| Scripts with a setup error on a302b08 | Setup error |
|---|---|
| `authority_replacement_locks_out_etcd`, `revocation_breaks_etcdctl` | They expect no warning with one recovery appliance |
| `test_image_joins_production_btrfs` | The attachment that it needs is refused |
| `unopenable_write_log_discards_deferred_writes` | Writes are not deferred, so it kills the splitter repeatedly, until a comparison of its 16 GiB exceeds the script's timeout |

The three intermittent errors were diagnosed with instrumented copies:

| Script | First run | Repetitions | Cause |
|---|---|---|---|
| `replaced_machine_answers_for_old_name` | etcd refused `member add`: not enough started members | 1 of 1 held | `etcdctl` times out under this load, probably after the addition has been committed, and etcd refuses the retries. The instrumented copy had a timeout in 1 of 4 runs, and on a302b08 a timeout and then the same refusal in 1 of 3 |
| `failback_after_cancelled_discard_skips_salvage` | The failback had overwritten the unreplicated writes, at a load average of 193 | 3 of 3 held | The script must cancel before the first write, which comes 0.9 to 1.0 s after the phase `copy` begins, also on a302b08. With a delay of 1 s or more, both releases fail alike. In 24 runs with its own delay, no block was written |
| `workflows/repeated_verify_hides_mismatch` | It found no connection of `verify` after 1 s | 3 of 3 held | Without a repair, `verify` can end sooner, with the mismatch. That happened in 7 of 24 instrumented runs |

### Adapted copies

All 15 held. Five of their originals can hold unchanged, but without their trigger. A copy that damages a file fails if it finds none.

| Scripts | Announced change | Adapted copy |
|---|---|---|
| `block_corrupt_in_both_copies`, and both named `repeated_verify_hides_mismatch` | `verify` no longer repairs | `--repair --yes` |
| `idle_device_stays_connected_after_restore` | Commands refuse to break a client | `--force` for `failover --at` and `image close` |
| `late_mount_overwrites_state_file` | The warning about a resync that replaced replicated blocks | Deletes the bookmark that it names |
| `corrupt_overlay_evicts_intact_backup`, `corrupt_image_block_evicts_intact_copy` | Child streams have replaced overlays | Writes random data, and flips one of its bits in `copies/*-image-*/journal` |
| `missing_overlay_overwrites_backup`, `deleted_overlay_directory` | The same | Deletes `copies/*-image-*`. The second kills both appliances with no command in between |
| `corrupt_image_metadata_erases_history` | The same | Flips a bit in the child's `manifest` and in its duplicate |
| `old_overlay_table_overwrites_backup` | The same | Restores the child's segment from before the second write |
| `waiting_rebuild_accumulates_memory` | The receiver logs `rebuild_started`, and connects to the holder | Reads that log, also limits the holder's replies, and requires an unfinished rebuild at the end of the load |
| `declare_lost_while_failed_over_offers_inconsistent_points` | The standby has the writes | Also kills the standby, and erases its suffix |
| `authority_replacement_locks_out_etcd`, `revocation_breaks_etcdctl` | As on a302b08, one recovery appliance causes a warning | `--journal-copies 1` |

With only the other log, `waiting_rebuild_accumulates_memory` held without its trigger: the backfill bypassed the proxy, and ended in 8 s. With the trigger, the memory grew by 6 MiB.
But its load made only 149,902 of the 3 million writes in its 90 s, so it would miss a growth of under 1 KB per write.

`thinning_fills_disk` held, with 8.9 MiB free on disks of 160 MiB. Before `3601eaf6`, it failed in 3 of 9 instrumented runs, [for two reasons](bugs/thinning_fills_disk.md#a-third-and-a-fourth-cause).

## Sanitizers

14 tests need a guest, which requires a build without a sanitizer. Two more checks are skipped with ASan and UBSan; [both skips are reviewed](changed-tests.md):

| Test | Reason |
|---|---|
| `test_splitter_at_its_descriptor_limit_keeps_a_lost_client` | UBSan needs a free descriptor to check a vptr. A correct program of three lines gets the same false report |
| `test_short_connections_stay_within_the_buffer_size`, only its memory bound | Resident memory grew by 148 MiB with ASan's quarantine, and by 38 MiB with one of 1 MiB |

`test_group_is_never_ok_after_the_loss_of_its_only_copy` is an expected failure that is not strict. It passed with ASan.

**With TSan, `test_archive_restores_exactly_after_random_faults` failed** at a load average of about 170. Its group had no stable healthy interval within 180 s under 500 writes/s:
the lag repeatedly reached its limit of 5 s, and trimming delayed appends. The test then exceeded its 600 s. It had reported no wrong data. One repetition, at a load average of about 45, passed in 203 s. The same test passed with ASan.

### Their cost, on `e3604e0f`

| Measurement | ASan with UBSan | TSan |
|---|---|---|
| The sum of the tests' durations | 15,500 s | 19,000 s |
| CPU time of the commands that the tests ran, without daemons | 4,800 s | 6,300 s |
| Cores per running test, in a sample of six | 0.7 | 1.0 |
| CPU time of `tidemark --version`, which takes 22 ms without a sanitizer | 95 ms | 58 ms |
| The same, linked with `-no-pie` | 82 ms | 57 ms |

The builds already used `-O2`, and the profiles are flat: no symbol has over 4% with ASan, and TSan's range checks have 18%. So `-no-pie`, which avoids 690,000 relocations
with ASan and UBSan, was the only change, and no detection was switched off. The schedule mattered more. Both sanitizers, the scripts and the upgrades took 55 minutes with 10 to 18 jobs,
the longest first, of which at most three were CPU-intensive. An earlier schedule started all the longest tests at once, and failed as the first rows below show.

## Earlier failures

| Commit | Check | Failure |
|---|---|---|
| `e3604e0f` | The tester | Two wrong answers: [a prepared failback kept a foreign write](bugs/prepared_failback_keeps_foreign_write.md), and [a second restore reused archived points](bugs/restored_site_reuses_archived_points.md). The other checks found no bug |
| `7c71eca6` | Sanitizers, on 22% of the tests at load averages of 300 to 680 | [A use after free](bugs/final_checkpoint_outlives_its_stream.md), now fixed, and 26 failures without a report, mostly timeouts. In one, a stream had no primary copy, because the test's restore kept a later commit marker. None recurred on `e3604e0f` |
| `7c71eca6` | Regression scripts, at the same load | 11 failed, 8 of them with timeouts or in their setup. All held on `e3604e0f` |
| `7c71eca6` | ctest | Its source catalog made the simulation nondeterministic, which failed 11 scenarios. `2cbcf1b2` removed it |
| `7c71eca6` | The tester | Seven finds, of which five were then open. [Known issues](../docs/known-issues.md) lists what still is |
| `6a5b5eef` | Sanitizers, on 92% and 80% of the tests | The same use after free; the two checks that are now skipped; `test_one_late_grant_leaves_no_gap`, probably because SIGSTOP had not taken effect; one test whose program was rebuilt while it ran |
| `6c422bd0` | Upgrade from ef0524e | 5 of 10 cases, because [the check omitted a step](bugs/upgrade_check_shares_runtime_directory.md) |
| `16af8390` | Upgrade from f78626b | 1 of 10 cases, in the setup, before the new build had started |
| `6c422bd0`, `16af8390` | Regression scripts | Six failed or timed out at load averages of up to 430, and all held on `3d571105`. One adapted copy failed in 2 of 6 runs, because it killed the appliances one after the other |
| The same | Sanitizers, on under 30% of the tests | No report, and 13 failures: overflows in `test_spilling.py`, timeouts, and two that were not diagnosed, `test_point_before_a_bulk_overwrite_during_a_link_cut_stays[None-1]` and `test_open_image_outlasts_the_expiry_of_its_point` |
| `3d571105` | `.ci/run` in a fresh clone | One test, for three broken links. `scripts/demo` passed |
| `16af8390`, `3d571105` | `check-faults archive`, asynchronous seed 1 and synchronous seed 4 | Points opened inside a listed gap. Neither run of `3d571105` checked its final export |
| The same | `check-faults --mode sync --seed 3 switchovers` | No healing after one site's appliances were emptied and its etcd was restored |

The tester's record of earlier commits had no violation: 2.22 million writes and 2,557 faults in both modes and directions.
