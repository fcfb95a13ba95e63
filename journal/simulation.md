# Deterministic simulation

## Problem

The models check a few writes on two or three hosts and say nothing about the journal, copies, restores or status. The
system tests run real faults, but a few per minute and without replay. The shipped code needed thousands of fault
schedules per minute, each repeatable.

## Decisions

**An image is checked by intervals, not by GSNs.** Each cell's value is possible from the issue of its write until the
acknowledgement of a write that was issued after that one ended. An image is a consistent cut exactly if the intervals
of all its cells intersect. Comparing images with a replay of the product's records would have trusted the order that is
under test. Bookmarks, the lag flag and the synchronous guarantee all become lower bounds on the same instant.

**Two cells per sector.** A write identifier per sector cannot express unaligned writes, and one per byte cannot identify
itself. A sector split at an arbitrary byte gives both, and a torn write never splits a cell.

**One process per seed.** A violation, a failed product invariant and a sanitizer report are all aborts, so none needs
separate handling.

**A job is one event.** Interleaving two jobs would need threads or fibers. Halting the disk after its Nth mutation gives
crashes inside a job, which is what the storage code needs most. Data races are left to ThreadSanitizer.

**Faults follow changes in etcd in half of the seeds.** Uniform fault times rarely fall between two steps of a protocol.
Its gain was not measured separately.

## Product bugs found

Seed numbers are omitted because they replay only on the commit that failed.

| Symptom | Cause | Fix |
|---|---|---|
| A test image lost acknowledged writes | Overlays were flushed once a second, and a crash or disk error reopened them without those writes | Durable on every copy before the acknowledgement |
| A current disk was refused after a failback and a restart | The volumes' state counter was cleared, but the writer still sent its older, higher one | The next counter exceeds the writer's |
| A current disk was refused after a clean stop | A cancelled resize ran after the file's attributes were recorded | The stop waits for it |
| A volume that was grown, removed and added again shrank | The inventory kept the size from the splitter's start | Growth republishes it |
| Both copies stayed degraded for good | A read that found a damaged index marked the copy for a rebuild from the other, whose index was damaged too | The index is rebuilt locally |
| `verify` never returned | The call waited on the connection of a host that had lost power and returned on another | It fails when the connection is replaced |
| An offered point was refused | A deposed coordinator answered from its last view | It confirms its view before refusing a point that is too new or seems unpinned |
| Older offered points vanished | With a stale mirror, a deposed primary's summary looked like a truncation, and a reply to an earlier request then refilled only the last range | Lower views and such replies are ignored |
| `lagging: false` over writes older than the limit | A restarted splitter, with or without dirty blocks, started its lag at zero | Unknown until a new point is offered |
| The same | A new source coordinator counted a host's silence from its own start | Unknown until the host reports; a stalled latest point counts as lag |
| The same | A detached host counted as zero before a point contained its writes | It lags until then |
| The same | A resumed appliance took a report that had waited in its socket for a fresh one | Reports echo the previous reply's time |
| The same | A new recovery coordinator reported an older point than the one that the hosts had measured against (inferred from the log, not confirmed on the seed) | The source site never lowers it |

In this first round, no seed produced a wrong byte, an inconsistent image or a lost synchronous write. Five of the thirteen
rows are about lag: the age of a write lives only in memory, so every restart of a process on its path was a way to
forget it. The first fix exempted paused groups from the stalled-point rule, and a later seed showed that this was wrong.

## Wrong guesses in the harness

- A constant heavy load exceeded a 128 KiB buffer per 200 ms round trip, so no point could ever be offered. The load is
  now heavy only while faults are injected.
- The lower and upper bound of a point's instant were one window. They cross while no client writes.
- A latent bit flip followed by the loss of the other copy is a double fault. The product withdrew the history, which is
  correct. Flips are now undone when a stream is left with one copy.
- `group set-mode sync` may return `sync_pending` if a host restarts in the meantime.

## Product bugs found by 100,000 seeds and by the wider simulation

The first 100,800 `random` seeds on one commit had 4 failures with 3 causes. The others came from the directed scenarios and
the new faults, most of them within their first 50 seeds. The last column names the regression test.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A sole copy lost its history | After a failed write, its state was read back from the page cache and its view checkpointed. A power loss then made it older than its checkpoint. | The state is rewritten durably when it is read | `DiskFaultTest` |
| A bookmark named a point without its writes | A point became offered while a trim that passed it was being committed, so it was not pinned and the latest point moved backwards | No point becomes offered during such a commit | `delayed_trim` |
| `lagging: false` over old writes | A host's report was delayed for 1.8 s and counted as fresh | It echoes the time of the previous reply | `delayed_report` |
| The same | A restarted host, whose lag was unknown, stopped cleanly, and its lag was counted from the restart | It stays unknown until a point contains its writes | `restarted_host_lag` |
| An inconsistent failover image | Leaving synchronous mode was cancelled. One host had missed it and stayed in its session, the others began sessions of a new revision, and the final point cut them at different times. The models have no such transition. | A cancelled change keeps the sessions' revision | `final_point_cancelled` |
| A failover lost synchronous writes | A rollback without an undo point stopped using the sessions when it began to overwrite | It first saves the final point in the floor | `stalled_rollback` |
| A test image was corrupt | After a failed sync of a block table, a write reused the slot that the table on the disk selects. The real file evicts its pages after a failed sync, so outside the simulation it takes a kill in between. | The table's pages are evicted when it is loaded | `ImageOverlayTest` |
| A synchronous host was released from its group | A mirror applied a new etcd cluster's changes to the old cluster's entries | A random key identifies the cluster; a placeholder releases no host | `replaced_etcd` |
| An appliance never registered with a new cluster | The revision of its prefix was the same in both | Change detection counts replacements | `replaced_etcd` |
| A removed host held its writes for good | Its release depended on an attachment record in the lost etcd | The host asks about the groups that its listing lacks | `replaced_etcd` |
| A rollback ran a second time and overwrote later writes | A delayed commit of the old etcd cluster matched the revisions of the new one, and restored an older specification | Every commit compares a key of its cluster, and hosts ignore older specifications | `GroupElectionTest` |
| A host got no GSN for good | It learned a term from a grant while its attachment request was being repeated, and a new etcd cluster had forgotten that term. One of the two seeds first looked like a load that exceeds a small buffer. | It attaches again | `SplitterTest` |
| A group stayed `sync_pending` | A new etcd cluster reused a mode revision with another session revision | A host begins a new session | `AcknowledgementQueueTest` |
| `group resume` succeeded, and the group stayed paused | A deposed coordinator's outdated state needed no change, so it never reached etcd | A command reads etcd first | `deposed_command` |
| Streams stalled for a minute at a time | A relay's memory was full of batches that waited for a predecessor, which it refused | The lowest batch of a stream is always admitted | `full_appliances` |
| An old volume was served | A torn slot of the state file discarded the evidence in the other one | The evidence stays | `old_volume` workflow |
| An offered point was refused, in 1 of 600 seeds | A change of that day forgot a restarted stream's summary for a moment | It keeps the summary | `OfferedPointsTest` |
| A volume was served, and refused again after a restart | `volume accept` ended the refusal before its store failed | It ends afterwards | `failed_accept` |
| The recovery site discarded every source report | A new etcd cluster reached the old one's revision during a link cut, with the coordinators of two groups swapped. The directory's version held a sum of their incarnations, so it was unchanged, and both counted as deposed. | The version holds an order-dependent checksum | `RouterTest` |

Two failures were the harness's: `handshake_restart` sometimes restarted a host outside the group, which needs 37 s for 200
events, and two concurrent clean stops of one host made the second look complete. One was a wrong expectation: after the
source etcd is lost, hosts begin sessions of a new revision, and a host that is down has none, so the group is
`sync_pending` and a failover may lack acknowledged writes. Keeping the old revision would be wrong if the lost etcd had
already left synchronous mode.

## Rules of the models

The design came with two exhaustive models of 48 rules, each of which is necessary there. Each rule was removed from the
product by a temporary patch, and a scenario ran until a seed failed. The seed is the first that was reported, on the commit
of that day. Unless the table says otherwise, the check that failed is the one of an image's consistency.

### Ordering and coverage

| Rule | Name in the models | Caught by (seed) |
|---|---|---|
| A write takes only a GSN that was requested after the write was received. | `request_after_receipt` | `coverage` (143) |
| Overlapping writes reach the local disk in the order of their records. | `overlap_order` | `dirty_mark_race` (3) |
| Every sequencer commits a new term. | `unique_term` | `coverage` (156) |
| A grant of an older term, or not above the highest one received, is discarded. | `reject_old_terms`, `discard_reordered_grants` | An invariant of the product (6) |
| A host that starts, after a crash or a clean stop, accepts no term below that of its attachment. One line implements both. | `restart_reads_term`, `attach_reads_term` | `deposed_sequencer` (12). Points stop, because the copy rejects the records; without the copy's check, the image is wrong. |
| A range opens only at a GSN that was requested when every acknowledged write had its GSN. | `open_after_numbering` | `coverage` (4) |
| Likewise, when no block was dirty. | `open_after_resync` | An invariant of the product (4) |
| Likewise, when every resync record had its GSN. | `open_after_resync_numbering` | `dirty_mark_race` (7) |
| Closing a range cancels the requests that could have opened one. | `close_cancels_open` | An invariant of the product (1) |
| A request that was sent before the host changed to the sequencer's term opens no range. | `open_after_term_switch` | No counterpart; see below. |
| A watermark follows the records that it covers. | `watermark_after_records` | `coverage` (4) |
| A watermark covers only writes that have succeeded locally. The patch recorded a write before its local write. | `watermark_after_local_success` | `coverage` (7) |
| The range closes when a write is acknowledged without a GSN. | `close_on_unnumbered_ack` | `coverage` (4) |
| It closes when a record is dropped. | `close_on_drop` | `dirty_mark_race` (1) |
| A failed local write closes it and marks its blocks dirty. | `close_on_error`, `error_marks_dirty` | `coverage` (99) |
| It closes when the term changes. | `close_on_term_change` | An invariant of the product (37) |
| It closes when the splitter crashes. | `close_on_crash` | `coverage` (2) |
| A resync does not send bytes that a write changed during its read. | `resync_range_lock` | `dirty_mark_race` (1) |
| A region is durably marked before a record in it is sent. | `intent_before_send` | `coverage` (188) |
| After a crash, the new epoch is open before the marked regions are compared. | `fence_epoch_before_hash` | `late_batch` (5) |

### Stopped hosts

| Rule | Name in the models | Caught by (seed) |
|---|---|---|
| A host detaches only when its ranges are open and its records committed. | `drain_before_detach`, `detach_needs_open_range` | `coverage` (153) |
| A detached host commits its attachment before it acknowledges a write. | `attach_before_ack` | `stopped_host` (5) |
| It does so before it requests a GSN. The patch answered an attachment without committing it. | `attach_before_grant` | `stopped_host` (2) |
| The coordinator covers for a host only from a GSN that it took after it saw the host detached. | `proxy_reads_first` | `stopped_host` (5). Points stop, because the copy rejects the watermark. |
| It covers only up to a GSN that it took before etcd still showed the host detached. | `proxy_reads_again` | `deposed_proxy` (5) |
| It covers only above the host's highest GSN. | `proxy_above_detach_gsn` | Holds by construction; see below. |

### Synchronous mode

| Rule | Name in the models | Caught by (seed) |
|---|---|---|
| A write is acknowledged only when every in-sync copy has it. | `ack_needs_every_copy` | `sync_failover` (69) |
| And only when it is durable locally. | `ack_needs_local_write` | `sync_failover` (9) |
| A session begins inside an open range. | `begin_in_open_range` | `sync_failover` (217) |
| After that, no write is acknowledged asynchronously, not even an earlier one. | `no_async_ack_after_begin` | `sync_failover` (5) |
| Every epoch commits a new session before it acknowledges. | `begin_in_every_epoch` | `sync_failover` (8) |
| Status reports `sync` only when the session of every stream is committed. | `status_after_durable_begin` | `sync_failover` (41) |
| A host that starts holds its writes until it knows the mode. | `start_reads_mode` | `sync_restart` (5): an acknowledgement without the link |
| It holds them until it has compared its marked regions and begun a session. | `compare_before_serving` | `sync_restart` (7): likewise |
| A host ignores an older mode revision. | `ordered_mode_revisions` | `deposed_sequencer` (7): likewise |
| A host that has ended its session acknowledges nothing, not even a committed write. | `hold_after_end` | `final_point_leaving` (5) |
| No host acknowledges asynchronously until all have ended their sessions. | `two_phase_leave` | `sync_failover` (220) |
| The final point uses a revision in which every stream has a session. | `same_begin` | `sync_failover` (38) |
| It uses the newest such revision, also if some streams have a newer one. | `newest_common_session` | `final_point_reentering` (1) |
| It takes each stream only up to its session's end. | `stop_at_sync_end` | `sync_failover` (1) |
| The end of an epoch ends its session. | `stop_at_epoch_end` | `final_point_restarted` (1) |
| A failover fences a stream before it reads its end. | `fence_before_read` | `sync_failover` (9) |
| It reads an in-sync copy. | `read_in_sync_copy` | `random` (124) |
| The copy that it fenced cannot leave the in-sync set unnoticed. Here the fence is a batch that every in-sync copy commits; the patch committed it on the primary alone. | `removal_checks_generation` | `lost_fence` (9) |

The removal of 46 rules is caught. The other two cannot be removed on their own:

- **`open_after_term_switch`.** The model's counterexample numbers a write in the old term while an opening request to the
  new sequencer is outstanding. Here a host has requests in flight to one sequencer only, and the grant of any later request
  opens the range itself, so that the change of term closes it and cancels the earlier request (`close_cancels_open`). A
  patch that kept the requests across both a change of coordinator and a change of term passed 2,000 `coverage` seeds.
- **`proxy_above_detach_gsn`.** The model's proxy may ask any sequencer. Here it asks only its own coordinator's, whose mirror
  shows the detachment and the newest term in one order, and it confirms its leadership after each grant. The comparison is
  kept as a second line of defence. Turned into an assertion, it never failed in 2,000 seeds of `coverage` and `stopped_host`.

Random faults had missed `hold_after_end` and `proxy_reads_again` in 500 seeds. Both need one protocol to stall while the
others run: with two streams, the latest point itself covers a write that is acknowledged after its session, so a third
stream must hold it back. `CallDelay`, which holds the messages of one RPC method, made each of these a few lines. A first
`deposed_sequencer` caught nothing, because its bookmark waited 4 s for the suspended coordinator, and by then no host
accepts that coordinator's listing.

## Seeds run

| Commit | Seeds | Failed |
|---|---|---|
| Successive commits of the first round | 125,000 of `random` | 15 |
| Before the simulation was widened | 100,800 of `random` | 4, from 3 causes |
| f469c85 | 80,616, of all scenarios | 8 |
| Later commits, while faults and scenarios were added | About 440,000, in six runs | 9, 12, 6 and 2 in the last four |
| 22c2831 | 100,800 of `random`, 2,040 of each of 49 other scenarios, and 252 of `retention_5m` | 1, now `restarted_host_lag` |
| ef48275 | 100,800 of `random` and 23,580 of other scenarios; 4,164 more under ASan and UBSan | 0 |
| ef48275 | 50,400 new seeds of `random`; 24 of `retention_24h` | 2 of `random`, fixed by dc09db1 and 1067ed2 |
| 1067ed2 | 92,400 new seeds of `random`, and 16,533 of other scenarios | 2, since fixed |
| fc81bbe | 33,000 new seeds of `random`, and 11,022 of other scenarios | 0 |
| 527a5f6 | 94,500 new seeds of `random`, and 11,022 of other scenarios | 1, now `late_command` |
| 5d19cd7 | 72,000 new seeds of `random` | 1 |
| 43d6200 | 40,000 of `control_race` and `storage_race` | 1 |
| 0f2c89c | 188,000 of all scenarios, mostly the random schedules | 2, both the harness's |
| 42e2b46 | 277,000 likewise | 6, two of them the harness's |
| e584a9f | 375,000, with `concurrent_commands`; 92,000 of them `random` | 90, two of them `random`. About 75 were `concurrent_commands` that did not converge; the 7 that were replayed had one cause, the trimmed target of a revert. |
| fc49b3f | 144,000; 43,000 `random` | 1 |
| fc4ab28 | 227,000; 82,000 `random` | 2 |
| 9145356 | 143,000; 50,000 `random` | 2 |
| 371cf2a | 116,000; 51,000 `random` | 1 |
| 5bb9de8 | 78,000; 35,000 `random` | 0 |
| fcc14f8 | 102,480 of `random`, 39,060 of 68 other scenarios, and 3,884 under ASan and UBSan | 0 |
| fcc14f8 | 4,200 of `rebuild_under_load` | 7, open; see the last section |

The failures were product bugs, listed above and below, or errors of the harness. The clean run of ef48275 reused the seeds of the
one before it. Every later run used new ones; 1 to 17,000,000 now count as used.
The rarest probes, `leaving_sync_cancelled` and `copy_failover_writer_fenced`, can be absent from 10,000 seeds.

`retention_24h` first failed its bound on the journal's size; [idle-journal.md](idle-journal.md)
has the fix.

## Three fixes that first had only a replay

Each scenario was run on 16 seeds with its fix reverted.

| Seed | Symptom and cause | Scenario | Failed without the fix |
|---|---|---|---|
| 2000215 | `lagging: false` at a true lag of 2.01 s, with a limit of 2 s. A source report from before the recovery coordinator's start arrived after a newer one, replaced it and inherited its age. The wrong first guess was that the hosts had measured their lag against a point that the new coordinator did not offer yet. | `delayed_source_report` | 15 |
| 3094186 | `rollback --at 4.7` returned `point=2.16`. A repeated attempt awaited the execution of an earlier rollback, which still waited for the source site. | `repeated_rollback` | 4 |
| 3043256 | A new stream lost its only copy, and its host was excluded from every pin, also from those before the stream existed. | `lost_new_stream` | 16 |

## Biased schedules

New seeds of `random` failed about once in 60,000, and each failure needed two or three kinds of faults to coincide with a
workflow. Three schedules concentrate on that:

- `control_race` and `storage_race` draw two to five kinds of faults from one family, at a high rate, with most workflows.
  `storage_race` ends with a power loss of every node, because a missing sync shows only in a later power loss.
- `concurrent_commands` gives up the model of production's content. In return, its three operators can send any command in
  any state, which the model's one operator cannot.

| Found by | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| `random` 5023819 | Production failed over again after a failback | A planned failover had timed out at the client and waited in a suspended appliance. The `degraded` reason in the failure report was an old result and misled the first reading. | Commands carry a base revision | `late_command` |
| `random` 7070887 | A failover never finished | A repeated attempt of a rollback restarted the execution that the failover had just cancelled | Every start holds the mutex | `restarted_rollback` |
| `storage_race` | A sole copy lost its history | After an interrupted creation, nothing synced the state file's directory entry. The real `create_directories` does so as a side effect. | Opening syncs the directory | `DiskFaultTest` |
| `storage_race` | The same | A failed removal of an overlay was continued before its rename was durable. A power loss left a partial overlay, which made the copy corrupt. | The sync precedes every deletion | `DiskFaultTest` |
| `storage_race`, `concurrent_commands` | A recovery appliance crashed | A commit returned when the mirror already showed the successor's changes, and the failover continued on them | Such a commit fails | `deposed_failover` |
| `storage_race`, `random` | A synchronous volume ran unprotected, and was then refused | An appliance without etcd, or a deposed coordinator's specification in a new etcd, released a host that had joined the group since | The host stores the revision at which it joined | `stale_release` |
| `concurrent_commands` | A copy stayed degraded for good | Outside the in-sync set it missed the pin of a revert's target and trimmed it. Each catch-up then failed as a disk error. | It asks for a rebuild | `BackupLinkTest` |
| `storage_race` | `lagging: false` over old writes | Just after a failback, the latest point was the recovery site's, and lacked writes that only the final cut held | Unknown until the new generation has a point | `GroupStatusTest` |
| `random` | The same | A host's silence of 0.5 s and the source site's of 1.5 s were each below the threshold at which silence counts | The recovery site adds them | `GroupStatusTest` |
| `random` | The same, at the source site | Fenced hosts reported no lag to a coordinator that did not know of the failover | They report an unknown lag | `SplitterTest` |
| `concurrent_commands`, `control_race` | A resync never ended | A dropped zero write of 100 MB was resynced in small records, more slowly than the load dropped the next | Runs of zeros are sent in large records | The splitter's unit tests |
| `storage_race` | A test image lost acknowledged writes | An appliance forwarded a write into a partition and was killed. Its connection delivered the write afterwards, when the client had reconnected elsewhere and written again. | Each connection replaces the primary's write token | `ExportTest` |
| `random` | One seed passed, but took 9 minutes: two sequencers started a term every 2 ms | In a replaced etcd, the new leader's record had the revision of the old one's, which was all that the old one compared | It also compares the record | `GroupElectionTest` |
| `stale_sync_tail` | A failover from old disks lacked a synchronous write, without a warning | A takeover's delayed commit had removed the primary from the set, so nobody read its witness | A backup with a pending takeover writes its own witness. Polling the removed primary (371cf2a) was tried first, and still failed 1 seed in about 3,800, when that appliance started late. | `StaleDiskTest` |
| `storage_race` | `verify` raised a false alarm | The source site had missed a volume's removal for longer than the retention, and the copy had released its blocks | The copy refuses the comparison | `MaintenanceTest` |

Errors of the harness: `rewritten_volume` could draw a 128 KiB buffer with a round trip of 600 ms, which never offers a point;
and a bit flip was undone up to 20 ms after its stream was left with one copy, long enough for the block to be marked as lost.

The biased schedules were the first to show nine of the fifteen faults in the table.

## The size bound after a change of primary

`journal_bytes` has since stopped counting [the log below the trim point](trim-backlog.md), which was the traced cause. The 16 seeds from 16200025 pass; the sweep was not repeated.

`rebuild_under_load` fails 1 seed in 600 at fcc14f8 (16200025, 16360179, 16520136, 16600017, 16600065, 16680146 and 16721004). The
journal was 1.25 to 1.40 times its 1 MiB when the check failed, and in each seed the last logged events include a change of primary.

One seed of fc4ab28, 12561605, was traced. A stream moved to its preferred primary, whose log was 131 KB larger than the old primary's,
while the group was at 1.19 times its size and another stream was catching up. Appends stopped, but the size stayed for over 1 s. By
reading, the catch-up held segments below the trim point, which the coordinator counts as released, so it trimmed nothing more.

Two fixes were considered and not built. Trimming by the total size would repeat until the reports show an effect, and could discard the
whole window. Deferring a voluntary handover while a copy of the group catches up is local, but a catch-up that never ends would then
block a drain.

## The seeds of version 0.3.0

At `fcc14f8`, with seeds between 16,000,000 and 17,000,000 that no earlier commit had run:

| Run | Seeds | Failed |
|---|---|---|
| `random` | 102,480 | 0 |
| 600 seeds each of 65 scenarios; 24 each of `retention_5m` and `count_limits`; 12 of `retention_24h` | 39,060 | 0 |
| `rebuild_under_load` | 4,200 | **7** |
| ASan and UBSan: 2,300 of `random`, and 24 each of 66 scenarios | 3,884 | 0 |

The failures of `rebuild_under_load`, such as seed 16360179, are a miss of the journal's size bound. After a change of primary, a 1 MiB
journal was 1.25 to 1.40 times its size for at least 250 ms, where the bound is 1.25.

The runs reach 130 of 131 probes, all but `copy_replay_prioritized`. On the last commits before this one, new seeds of the random
schedules still found a fault about once in 100,000, so other rare ones probably remain.
