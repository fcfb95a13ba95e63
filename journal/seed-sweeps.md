# The seed sweeps

## Problem

Runs of a few hundred seeds passed, but cannot find a fault that occurs once in 10,000 seeds. So `tidemark-simulation --scenario all` ran
with fresh seeds on successive commits. A seed reproduces its failure only on that commit, because a change of the source can change its schedule.

| Commit | First seed | Seeds | Failed | Product faults | Model faults |
|---|---|---|---|---|---|
| `9587edd` | 21000000 | About 35,000; it was stopped without a total | 10 | 6 | 4 |
| `eda71fe` | 22000000 | 30,000 | 4 | 1 | 3 |
| `95ad185` | 23000000 | 15,000 | 4 | 1 | 3 |
| `a410f7f` | 24000001 | 35,600 | 6 | 3 | 3 |
| `6c279e8` | 25000001 | 98,200 | 8 | 3 | 5 |
| `0caa22d` with the change of `88d632a` | 26000001 | 6,000 | 1 | 0 | 1 |
| `88d632a` | 26100001 | 5,600 | 1 | 0 | 1 |
| `88d632a` with `b25480a` and its two predecessors | 26200001 | 1,600 | 0 | 0 | 0 |
| `b25480a` | 26300001 | 7,400 | 1 | 1 | 0 |
| `b25480a`, up to 100 seeds of each infrequent scenario | 27000001 | 8,660 | 2 | 2 | 0 |
| `da9df2e` | 26400001 | 10,400 | 2 | 2 | 0 |
| `832b577` | 26500001 | 4,400 | 1 | 1 | 0 |
| `832b577`, 400 seeds of each of seven scenarios | 27100001 | 2,800 | 1 | 1 | 0 |
| `b1a20f5` | 26600001 | 1,000 | 0 | 0 | 0 |
| `efe41b0` | 26700001 | 3,000 | 0 | 0 | 0 |
| `d6e4051` | 26800001 | 11,600 | 1 | 1 | 0 |
| `d6e4051`, up to 60 seeds of each infrequent scenario | 27200001 | 5,376 | 0 | 0 | 0 |
| `4028eba` | 26900001 | 12,200 | 4 | 2 | 2 |
| `246314c` | 28000001 | 41,700 | 3 | 1 | 2 |
| `ce8ad38`; see [The last sweep](#the-last-sweep) | 29000001 | 100,000 | 6 | 3 | 3 |

From `a410f7f` on, a count below 100,000 is that of a run that was stopped for a newer commit, rounded down.

## Product faults

| Scenario and seed | Cause | Change |
|---|---|---|
| `operator_sequence` 21013959, 21019387, 21022197 | A coordinator without a summary of an excluded host's stream did not hold its newest point, which was then trimmed. | The trimmer adds the deferred hold (`500a4ff`). |
| `reconnecting_clients` 21010263, 21015356 | A replaced coordinator answered that an existing bookmark did not exist. | It confirms its leadership first (`16a1398`). |
| `storage_race` 21027254 | After a failed state store and a power loss, a volume had the failback's generation and was still marked as partly overwritten. The host reported the last round as done, so the failback succeeded and the volume was refused. | The host repeats the round (`eda71fe`). |
| `random` 22014055 | The host stopped before it saw its initial copy committed, so the whole volume stayed marked. A disk from before its last unprotected writes matched every fingerprint, and was replicated unasked. | Unprotected writes are fingerprinted, and resync records do not displace them (`1ba3ab8`). This changes the seed's schedule, so two unit tests are the evidence. |
| `operator_sequence` 23012662 | An excluded host stopped while fenced, with its whole volume marked after a rollback. An old disk matched the evidence, and was replicated unasked after the failback. | A clean stop stores [a digest of the marked blocks](volume-trust.md#marked-blocks-after-a-clean-stop) (`7448a12`). |
| None; found by reading the code for 21020576 | `volume remove` admitted clients while a repair write waited for the state file. That write then overwrote a client's. | The repair write is dropped (`88a1964`). |
| None; found by reading the code for 22014055 | A stop that could not detach kept its marks although every write was committed. The check for an old disk skips marked regions. | Such a stop removes the marks (`f19744c`). |
| `operator_sequence` 24018512, `random` 24016879 | As 23012662: an old disk after a stop that kept its marks. | A clean stop stores a digest of the marked blocks (`7448a12`). |
| `operator_sequence` 24006745 | A stalled etcd commit kept the coordinator's report of a full disk for 3 s. It then revoked an image that was opened after the space had been freed. | A new report confirms the full disk first (`45c5390`, scenario `delayed_space_report`). |
| `operator_sequence` 25076070 | **A planned failover lost acknowledged writes.** It counted a stopped host as drained from a report that preceded the write stop. The link was cut for 8 s, and the host started and wrote. | A stopped host counts only in a report from a source site that has the specification (`b25480a`, scenario `late_write_stop`). |
| `random` 25056763 | After `volume remove`, the unprotected state could not be stored. Clients overwrote the stored fingerprints, and the next start refused the intact volume. | Such a write waits for the state file, as that of a protected volume does. |
| `operator_sequence` 25017949 | A rollback made every marked chunk part of the backlog. The host was killed, so it left no digest, and an old disk differed only there. | The backlog is the overwritten blocks (`7f8f560`, scenario `rolled_back_volume`). A digest at the fence was considered, but misses a host that is not fenced. |
| `operator_sequence` 26301900 | A volume whose state file was lost passed its comparison, and got no fingerprint because nothing was written. After a power loss, an empty file was replicated. | A new state samples fingerprints before its first epoch (`7f8f560`, scenario `erased_volume`). |
| `random` 26403834 | An fdatasync failed while a volume was opened. The retry forgot that, so a flush succeeded for abandoned pages. | Such a volume is not opened again until the splitter restarts. |
| `thinning_race` 27000055 | The lookup of a trim point's time failed, so it got the newest time. It was kept with a time that was 3.4 s too late. | The trim goes to the next point with a known time (`832b577`). The scenario now delays that lookup. |
| `delayed_space_report` 27000081, 27100080 | An appliance without its reserve runs no maintenance, but reported reclaimable space. So no image was revoked. The first guess blamed the scenario's trimming. | It then reports none (`64ed1f9`). |
| `slow_sequencer` 33 on `efe41b0` | One of two hosts missed 5% packet loss by chance, and the light load started no other comparison in time. | A comparison on which the hosts disagree is repeated once (`d6e4051`). |
| `slow_catch_up` 26405294, 26501227, 26800209, 26901454, 26910711, 28003210, 29081822 | Since transfers are queued (`6de3cfc`), a disk below the load delays appends minutes after its return: by a late enforcement, by joining with a full pipeline, or by taking a primary role. 6 of 100 seeds failed. | `4028eba` and `246314c` reduced that to 1 of 256; see [the later fixes](bugs/slow_copy_delays_appends.md). |
| `operator_sequence` 29067842 | An excluded host of a synchronous group returned with an old volume and old state files, which differed only in marked regions. The fence cancelled the repair, and no failback restores that host. The old content was replicated over an acknowledged write. | The repair [stays pending across a fence](bugs/failover_cancels_sync_repair.md). |
| `slow_appliance_link` 29094929 | A backup behind a slow link left the in-sync set 1 s later than on `246314c`, probably because of `9185011`. The lag reached 3.07 s, against a limit of 3 s. | See [the later fixes](bugs/slow_copy_delays_appends.md). |

The two rows without a seed were wrong guesses about their seeds. A unit test then reproduced each as a fault of its own.

## Model faults

| Scenario and seed | Cause | Change |
|---|---|---|
| `operator_sequence` 21009371, 21032628 | A disk that was replaced during a failback had only blocks of the salvage image and of the failed-over history, like the saved disk after an interrupted copy. | That case is checked per cell, which is less strict. |
| `operator_sequence` 21020576 | A write without FUA waited in synchronous mode, and was applied after its volume's removal. A power loss undid it. | It no longer counts as durable. |
| `old_volume` 21033308 | Writes of zeros had made the volume equal to its snapshot again, so the scenario waited for a refusal without cause. | It writes until they differ. |
| `operator_sequence` 22002116 | Repeated failovers had returned an excluded volume's stream to zeros, and its replaced disk was blank. | A disk that equals the end of its stream is accepted. |
| `reconnecting_clients` 22012592, 22014684 | After a failback, an excluded host applied unacknowledged writes of closed connections later than the model assumed, but before any later connection's write. | The new history inherits those writes. |
| `random` 23006054 | A failed fdatasync and a power loss removed an unflushed write before the failback saved the volume. The model still required it, because `MemoryFileSystem::write_back` skips the pages of a failed sync. | `write_back` calls `make_durable`. Seeds 24017811 and 24028792 had the same sequence of faults. |
| `operator_sequence` 23012597 | An old appliance disk restored a bit flip that had been repaired, and the other copy's disk was then erased. No intact copy remained, which is outside the fault model. Reads failed, and status reported the lost blocks. | The fault injector undoes flips in disk snapshots too. |
| `stale_volume` 23012766 | In synchronous mode, the repair restored an acknowledged write that the old disk lacked. The model expected the old content to stay. | It now requires that write (`7448a12`). |
| `concurrent_commands` 24024676 | A failover to a point from before a volume's addition replaced a failback that had begun to overwrite it. The host rightly refused it. | The scenario accepts a volume that is refused for this cause. |
| `operator_sequence` 25030464 | A suspended host outside the group applied abandoned writes after the next history had begun. | That history inherits them. |
| `rewritten_volume` 25008013, 25044234, 25051866, 25061966 | With the option `marks_ahead`, which that commit simulated for the first time, the scenario's unmarked region stayed marked. | None; the option has been removed. |
| `delayed_space_report` 26000152, 26101246 | The new scenario set a capacity below the used space, so a copy could not reopen. | It fills the disk like another writer. |
| `operator_sequence` 26905125, 26910432, 28005232, 28034226 | The model took a deferred write as written back, and a power loss removed it. | It waits up to 10 s until such writes are in the file (`ce8ad38`). |
| `operator_sequence` 29003345, 29016713 | `volume accept --keep production` discards the deferred writes of the replaced file. The model expected them. | It expects the file alone. |
| `thinning_race` 29007932 | Two kept points of one grant had the same time, which resolved to the later one. | That one is expected (`17af15e`). |

Seed 8 of `two_groups` and seed 9 of `storage_race` had failed before the sweeps. In both, the repair after a crash in synchronous mode had added or removed
an unacknowledged write. With only the model's change of `5ee330b`, both run the same events up to the former failure, and pass.

## The last sweep

No commit has yet passed 100,000 seeds without a failure. The last sweep before 0.4.0 reached all 168 probes, and its three product faults were open in that release.
Its model faults were corrected while it ran. Those changes
alter expectations and no schedule, and their seeds pass on `17af15e`.

That sweep also had a variant of `slow_catch_up` that began its check 120 s after the first wait of appends. The variant was rejected as less strict.
The range's 256 seeds of that scenario therefore ran again unchanged on `17af15e`, and the table counts their one failure, 29081822.

## The sweeps of 0.5.0

Half of the seeds ran `random`, a fifth `operator_sequence`, and the rest the other scenarios, without `retention_24h`, `count_limits` and the
expected failures. They shared a busy machine, and each sweep was stopped for a newer commit. None reached 100,000 seeds.

| Commit | First seed | Seeds | Failed | Product faults | Model faults |
|---|---|---|---|---|---|
| `a6dff16` | 42000000 | 18,944 | 4 | 2 | 2 |
| `f7e3ccf` with the change of `de2d630` | 43000000 | 9,415 | 2 | 2 | 0 |
| The same, 150 seeds each of `slow_catch_up`, `slow_appliance_link` and two new scenarios | 1001 | 600 | 0 | 0 | 0 |
| `7eb0f8e`, also without `stopped_host_warning` | 44000000 | 14,952 | 1 | 0 | 1 |

| Product fault | Cause | State |
|---|---|---|
| `random` 42010815, 42014321 | [A copy started a view in an empty etcd.](bugs/empty_etcd_gets_a_view.md) | Fixed |
| `unserved_failover` 43006738 | [A failover took another one's point for its success.](bugs/superseded_failover_reports_success.md) | Fixed |
| `random` 43006773 | [A restored etcd offers expired points without a removed volume.](bugs/restored_etcd_offers_points_without_expired_volume.md) | Fixed |

| Model fault | Cause | Change |
|---|---|---|
| `random` 42006674 | An old appliance disk brought back the `etcd-progress` that the operator had deleted to accept an old etcd. The appliance rightly refused it. | No disk goes back past an acceptance. |
| `random` 42008665 | The old disk was also missing at the start. The model took that refusal for the one that follows the comparison. | It waits for the second refusal. |
| `failover_readiness` 44004836 | A replaced coordinator without etcd answered, and marked its status as unconfirmed. | The model asks again, as the command line does. |
| Probably `random` 30642 near `ca67d38`; 3 of 150 seeds with `--faults restored_source_etcd --workflows drain` | The restore brought back another appliance's drain, so the next one was rightly refused. | The operator undoes it, as the error now suggests. |

Two of ctest's own seeds failed on `e310189`. The first is marked as an expected failure:

| Scenario and seed | Failure |
|---|---|
| `slow_enforced_transfer` 8 | The lag reaches 3.05 s, against a limit of 3 s. Two transfers share a slow disk, and `is_waiting_for_slow_disk` exempts one that just exceeds its stream's load. Without that exemption seeds 1 to 16 pass, but 1 of 120 still fails, so that change is not merged. |
| `stale_sync_tail` 15 | A stream's only member restarts on an old disk just after a change of the view. It waits for `copy declare-lost` by design. That was a model fault: the scenario now runs the command, and seeds 1 to 120 pass. |

## The cost of a seed

A seed takes about 0.35 CPU seconds for 50,000 events. The profile is flat: the largest symbol has 4.5%, the allocator 10% and the kernel 6%.
Each option ran once beside the unchanged binary, on the same 100 seeds and a busy machine. None was worth its complexity.

| Option | CPU time saved |
|---|---|
| jemalloc without decay, with larger caches and huge pages | 1% |
| Static protobuf, jemalloc and libstdc++ | 2% |
| Static protobuf and libstdc++, and a free-list `operator new` | 6% |
| Profile-guided optimization with static libstdc++; the profile was some commits old | 9%, and it needs its own build of everything |

Before 0.6.0, on a saturated machine, a seed took 0.7 CPU seconds for `random`, 1.0 for `all`, 1.4 for `random_standby` and 1.7 for `archive`. The profile was still flat.
A fresh profile with ThinLTO, static protobuf and static jemalloc saved 14% on 40 seeds, and 20% with huge pages, in one run each. The event count was the same.
That build takes 35 CPU minutes per commit, which 15,000 seeds would have to repay, so the sweeps used the ordinary build.

## 100,000 seeds on `0c6509e`

Seeds 45000000 to 45099999 had nine failures. None is fixed or runs in CI. The causes come from reading the logs, and are unconfirmed.

| Scenario and seed | Failure |
|---|---|
| `operator_sequence` 45068862 | A synchronous volume is replicated with unknown content. It had lost its state files, and got an old file while excluded from a failover. It may be a product fault. |
| `random` 45026924 | An old disk is replicated after an asynchronous host's power loss, with lost marks: probably [the known case](bugs/old_disk_replicated_async.md). |
| `random` 45060968, 45066835 | A timeout. An empty recovery etcd probably answered the undoing of a drain, or a rollback, which the model did not repeat. |
| `operator_sequence` 45046249 | A failback does not end while a site loses power every few seconds. A fault of the model, now corrected: its faults never ended, and now end 300 s before the timeout. |
| `random` 45012286 | The refusal of an old disk withdraws the points since an earlier power loss, including a bookmark from before the disk's replacement. |
| `random` 45014801 | An image lacks a volume: probably [the known case](bugs/restored_etcd_offers_points_without_expired_volume.md). |
| `random` 45025708 | A host is excluded twice around an accepted old etcd. After the failback, its volumes are refused as old. |
| `random` 45095722 | Not diagnosed |

## Seeds on `293168b`

| Model fault | Cause | Change |
|---|---|---|
| `random` 23 | The recovery etcd was empty while the checker opened a salvage image. It recognized a missing group by an error text that had changed, so it reported the image as destroyed. The same run reads it intact 0.2 s later. | No retry loop takes a missing group for a missing image, bookmark or volume. `empty_etcd_hold` forces the sequence. |

Seeds 46000000 to 46004999 passed. Other sweeps had four failures, whose causes come from reading the logs and the code.
A seed that passes on a later commit may only have another schedule.

| Scenario and seed | Failure |
|---|---|
| `random` 47105385 | `image open` succeeds while `site recover` polls the appliances of a serving site. The import then drops the image. |
| `random` 302 | Different batch headers are corrupt on both copies. One copy takes "the peer has no intact batch" as final before the peer has repaired itself, and stays marked as damaged although its repair succeeds 2 s later. The other probably needs a header that the first has trimmed. The stream then has no intact copy. |
| `operator_sequence` 47104740 | After a clean stop, a disk is replaced by a snapshot with an unflushed write that a power loss had dropped. The comparison reports a mismatch, but the volume is neither refused nor resent. |
| `random` 48200428, with `--faults empty_etcd,old_etcd,kill,power_loss,partition,etcd_error --workflows image,failover,rollback,remove_volume,add_volume,drain` | A new stream's sole member has not started its first view when etcd is lost. `site recover` adds a checkpoint, so the empty stream waits for `copy declare-lost`. |

## The fixes of those seeds

Each seed first ran on `e4f950d8`.

| Scenario and seed | There | Result |
|---|---|---|
| `random` 49001902, `archive` 49001593 | Fails | [Fixed](bugs/synchronous_repair_overwrites_mismatch.md) |
| `random` 47105385 | Fails | [Fixed](bugs/site_recover_drops_concurrent_changes.md) |
| `random` 644, with `--faults double_damage,bit_flip --workflows failover,image` | Fails; 302 passes | [Fixed](bugs/damage_mark_outlasts_damage.md) |
| `random` 48200428 | Passes | A unit test reproduces its described cause, which is [fixed](bugs/site_recover_blocks_new_stream.md). |
| `operator_sequence` 47104740 | Passes | Not replayed on `293168b`, so its cause is unknown. |
| `failed_start_sync`, a new scenario | 7 of 16 seeds fail | A model fault: it expected an unflushed write that a failed fdatasync had discarded. |

With those fixes, seeds 50000000 to 50001499 of `--scenario all` passed, and reached 227 of 251 probes.

## 20,000 seeds on `f6e37179`

Three seeds of `random` failed, all by faults of the product. Each failed just before its fix, and passed with it. No check was changed.

| Seed | Failure |
|---|---|
| 51001394 | [Two copies with corrupt headers never repair each other](bugs/corrupt_header_hides_watermark_frames.md). Other damage of the same header can still cause that. |
| 51008630 | [`site recover` revokes an image that has lost nothing](bugs/site_recover_revokes_image_with_new_child.md). |
| 51019290 | [A late mount and a restored source etcd get a volume refused](bugs/late_mount_applies_old_specification.md). |

## After witnesses, standby hosts and the default spill

`all` 52000000 to 52002999 passed on a build just before 8a53a458, and reached 238 of 253 probes. `random` 53000257 failed at 3abb93c2: see
[failed_syncs_discard_the_only_copy.md](bugs/failed_syncs_discard_the_only_copy.md).

Of `random` 54000000 to 54019999 on `89e9d893`, only 54009398 failed: it waited for health before its first fault, for 311 s. Two groups shared a host's buffer of 128 KiB at a round trip of 200 ms.
Half of it may be in flight, which is 320 KB/s. The buffer overflowed every few seconds, and with those resyncs the spill grew to 4 MB. I take that for an overload that the model should not draw,
and raised that combination's buffer. The seed has another schedule by now, so this diagnosis rests on its log, and not on a rerun.

The log also shows a limit. The group offered no new point for 275 s, although the host opened ranges and its batches arrived. Its retention was 6 s, and the other host's log was
probably trimmed by age before the backlog reached the same points.

An independent model reviewer checked that diagnosis with `unbalanced_site` 59001408, which has the same settings and failed in the same way. The model is at fault.
Its clients wrote 373 KB/s, for which the documented buffer of two round trips is 146 KiB. Bursts overflowed the buffer, their resyncs added 43%, and the host sent 415 KB/s.
The simulated disk is practically unlimited, so the spill never filled and the lag grew. A real buffer has at least 1 MiB.

| Buffer | Result |
|---|---|
| 128 or 192 KiB | Timeout |
| 128 KiB, with the workloads paused after 100 s | Both groups are healthy by 135 s, and the seed passes. |
| 256 KiB | Passes |

Of `random` 62000000 to 62019999 on `50c1bd0d`, only 62005135 failed: [an image included a renamed host](bugs/image_includes_renamed_host.md).

## The sweeps of 0.6.0

The goal was 100,000 seeds on the final source, and it was missed. The sweeps shared a machine whose load average was 100 to 495, and often had 2 or 3 of its cores.
The counts include only complete chunks. `--scenario all` now gives an eighth of its seeds to the archive, the spill and the two directions.

| Commit | Scenarios | Seeds | Failed |
|---|---|---|---|
| `6c422bd0` | `all`, `random` and those of the new features, from 70001000 | 5,400 | 1 |
| `f21c8c48` | The same | 3,800 | 1 |
| A build just before `319579ae` | 50 seeds each of 82 scenarios | 4,100 | 1 |
| `c40c3336` | `all` | 950 | 0 |
| `16af8390` | 3,750 of `random`, and `all`, from 71000000 | 4,300 | 1 |
| `dbfdf60e` | 2,250 of `random`, and `all`, from 72000000 | 2,450 | 0 |
| `3d571105`, with the final product source | `random` 80000000 to 80019999 | 20,000 | 1 |

`random` 80019095, a synchronous group, did not finish its scenario within 313 s: [a restored source etcd cancelled a rollback](bugs/restored_etcd_cancels_overwriting_rollback.md) after its overwrite. That is fixed.

The nine seeds that failed on `0c6509e` pass on `3d571105`, although with other schedules.

| Scenario and seed | Fault of | Cause and change |
|---|---|---|
| `archive` 70006976, and ctest's seed 1 | The product | [A key rotation with an empty etcd lost the new key](bugs/rotation_with_empty_etcd_loses_key.md). Fixed. |
| `concurrent_commands` 70013210 | The product | [A failover just after a failback got a current volume refused](bugs/failover_after_failback_refuses_untouched_volume.md). Fixed. |
| `random_standby` 70007689 | The model | It cancelled a switchover that had no base revision. The receiving appliance started it 10 s later, after the lost site's return and a takeover. The model now sends a base revision, as the command line does. A caller of the API that sends none can still see this. |
| `random` 71003328 | The model | etcd was lost just after a drain was undone, and `site recover` restored the drain. The operator now undoes it again, and the seed passes. |
| ctest's `paced_idle_group` 13 | The model | One round of watermarks offered two points, and counted twice. |

An earlier sweep had a pending bookmark that failed although its point was offered. By reading, that is the documented refusal of a hold while appliances are low on disk space.

`operator_sequence` 47104740 cannot be replayed. The new scenario `dropped_write_snapshot` forces its described sequence, and passes 300 seeds.
A system test later reproduced its symptom: [a snapshot had the modification time of the clean stop](bugs/snapshot_with_equal_modification_time_is_trusted.md). That is fixed.

## 26,350 seeds, mostly of the new features

Seeds 81000000 to 81026349 ran on `3d571105`: 3,300 each of `archive`, `archived_restores`, `random_standby` and `all`; 1,650 each of `switchover`, `takeover`, `site_loss`,
`standby_disks`, `both_directions` and `spilling`; and 1,625 each of `random` and `operator_sequence`. Seven failed.

| Scenario and seed | Fault of | Cause |
|---|---|---|
| `takeover` 81002522, `both_directions` 81008218 and 81013019 | The product | [A synchronous group became asynchronous](bugs/unreported_activation_loses_mode.md). Fixed. |
| `archive` 81021834 | The product | [A bookmark of a lost term stayed pending](bugs/bookmark_of_lost_term_stays_pending.md). Fixed. |
| `overloaded_cpus` 81008740 | The product | [A primary removed its backup before the overload was detected](bugs/overload_removes_healthy_copies.md#two-further-causes). Fixed. |
| `switchover` 81017686 | The model | The old host lost power during a switchover, and with it an acknowledged, unflushed write. The switchover's cut had that write, so the new production rightly kept it. The model expected the old disk's content. It now allows both, and the seed passes. |
| `archived_restores` 81018048 | The model | The two runs of the determinism check differed, because [rotated archive keys were random](bugs/simulation_uses_random_archive_keys.md). Fixed. |

`many_hosts` 10 failed by a fault of the model: it stopped the hosts under load, and did not allow their requests to fail. It now does.

## The release sweep of 0.6.0

This plan was committed before the sweep began. The nine seeds of `0c6509e` run first. The other seeds run in ascending chunks of 50, and only complete chunks count.

| Seeds | Scenarios | Estimated CPU seconds |
|---|---|---|
| 91000000 to 91019999, "the 20,000" | `all`, like the sweep that found the nine | 21,000 |
| 91020000 to 91099999, the rest of "the 100,000" | 54,000 of `control_race`; 4,000 each of `random` and `storage_race`; 2,000 each of `archive`, `archived_restores`, `random_standby`, `switchover`, `site_loss`, `takeover`, `standby_disks`, `both_directions` and `spilling` | 50,000 |

The budget is about 70,000 CPU seconds, and 100,000 seeds of `all` need 104,000. `control_race` has the largest share because it is the cheapest random schedule, at about
55% of the cost of `random`. It draws every workflow, but only process, network and etcd faults, and neither an archive nor a standby. The mix thus has fewer disk faults and
operator sequences than `all`, and more seeds with an archive: about 4,600 instead of 3,300.

The nine seeds pass on `7c71eca6`, with other schedules than on `0c6509e`.

| Commit | The nine seeds | The 20,000 of `all` | Seeds in total | Failed |
|---|---|---|---|---|
| `e3604e0f`, stopped for the last fixes of the product | Pass | Pass | 25,800 | 0 |
| `a7d91aa4`, the final source | Pass | Pass | 39,450 | 1 |

Both sweeps used the same seeds, so their counts do not add up to distinct seeds. The goal of 100,000 was missed: the sweeps shared a machine whose load average was 75 to 205.

The failure, `archive` 91028014, was the model's. A restored source etcd granted term 3 twice, and the product rightly failed a bookmark that the second sequencer had reserved.
The model expected that its point was not offered, but the first sequencer's point of that number was. The seed passes with the [corrected check](changed-tests.md).
The seeds below 91039450 are complete.

The second sweep used a build with profile-guided optimization and ThinLTO. On 12 seeds it had the event count of the ordinary build, and took 14.0 instead of 19.0 CPU seconds, in one run each.

## The second release sweep of 0.6.0

Further fixes changed the source, so this sweep has fresh seeds. Its plan was committed before it began. The scenarios advance in proportion, in chunks of 50.

| Seeds | Scenarios |
|---|---|
| 93000000 to 93029999 | `all` |
| 93030000 to 93037999 | 4,000 each of `random` and `storage_race` |
| 93038000 to 93055999 | 2,000 each of `archive`, `archived_restores`, `random_standby`, `switchover`, `site_loss`, `takeover`, `standby_disks`, `both_directions` and `spilling` |
| 93056000 to 93099999 | `control_race` |

All 100,000 seeds ran on `701295ec`, in 88 minutes beside the other checks, with profile-guided optimization and ThinLTO. **99,994 passed and six failed**: five through four open bugs of the product, and one through the model.

| Scenario and seed | Fault of | Cause |
|---|---|---|
| `archived_restores` 93040045 | The product, also on `205d0bbf` | [An archive's repair marked bytes as lost that the journal had](bugs/archive_repair_marks_unfetched_bytes_as_lost.md). Open. |
| `random` 93031244 | The model | An old disk matched its fingerprints, because a write of zeros had not changed its first block. Before the comparison, the host lost power and a sector of its extent log, which marked the whole volume. The disk was replicated with a warning and a held `before-resync` bookmark, as in [the known case](bugs/old_disk_replicated_async.md#why-a-case-remains). `operator_sequence` allows that, but the workflow `old_volume` waited for a refusal until the timeout. Neither that workflow nor the checks of a disk have changed since `205d0bbf`. |
| `control_race` 93072558 | The product, also on `205d0bbf` | [A synchronous repair copied a failed-over write to the old production disk](bugs/synchronous_repair_copies_failed_over_writes.md). Open. |
| `random_standby` 93012443 | The product, in code that `205d0bbf` also has | [A takeover was recorded as the standby hosts began to overwrite their disks](bugs/takeover_is_recorded_while_standby_disks_are_overwritten.md), so neither it nor a failover served the group. Open. |
| `operator_sequence` 93020111 | The product, also on `205d0bbf` | [A blank disk was served and replicated after a cancelled failback](bugs/cancelled_failback_leaves_no_evidence.md). Open. |
| `archived_restores` 93041510 | The product, in code that `205d0bbf` also has | [The same repair](bugs/archive_repair_marks_unfetched_bytes_as_lost.md) as in 93040045, while the damage blocked the fetch. The points of that time stayed unreadable once the object was restored. Open. |

## The sweep of 0.7.0

Seeds 920001 to 940000 of `--scenario all` ran on the source of `4a32649e`: 215 simulated hours, and 283 of 295 probes. **19,996 passed and four failed.** The causes are from reading their logs, and none is fixed.

| Scenario and seed | Fault of | Cause |
|---|---|---|
| `random` 921343 | The product | The recovery etcd was replaced by an old one, an empty one and the old one again, under running appliances. One of them did not register again, so its stream had no primary. |
| `archive` 925164 | Probably the model | A write that was never acknowledged survived a kill in the page cache, and not the later power loss. The model counts what a restarted host has as acknowledged. |
| `unevenly_overloaded_site` 930912 | Not diagnosed | A stream had one in-sync copy and a standby when the scenario required two. |
| `random` 935822 | The product, or its operator | A failover passed the check for a [possible restore](possible-restores.md), and met that refusal after it had begun. It stays in progress until it is repeated with the named option, which the simulated operator did not do. |
