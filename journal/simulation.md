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

No seed on unmodified code produced a wrong byte, an inconsistent image or a lost synchronous write. Five of the thirteen
rows are about lag: the age of a write lives only in memory, so every restart of a process on its path was a way to
forget it. The first fix exempted paused groups from the stalled-point rule, and a later seed showed that this was wrong.

## Wrong guesses in the harness

- A constant heavy load exceeded a 128 KiB buffer per 200 ms round trip, so no point could ever be offered. The load is
  now heavy only while faults are injected.
- The lower and upper bound of a point's instant were one window. They cross while no client writes.
- A latent bit flip followed by the loss of the other copy is a double fault. The product withdrew the history, which is
  correct. Flips are now undone when a stream is left with one copy.
- `group set-mode sync` may return `sync_pending` if a host restarts in the meantime.

## Rules of the models

Each rule was removed from the product by a temporary patch, and a scenario ran until a seed failed, for at most 300 or
500 seeds. The number is the first failing seed that was reported.

| Caught by | Rule (seed) |
|---|---|
| `coverage`, image check | `request_after_receipt` (143), `unique_term` (156), `open_after_numbering` (4), `close_on_unnumbered_ack` (4), `error_marks_dirty` with `close_on_error` (99), `close_on_crash` (2), `intent_before_send` (188), `drain_before_detach` with `detach_needs_open_range` (153) |
| `dirty_mark_race`, image check | `overlap_order` (3), `close_on_drop` (1), `resync_range_lock` (1), `open_after_resync_numbering` (7) |
| An invariant in the product | `open_after_resync` (4), `discard_reordered_grants` with `reject_old_terms` (6), `close_on_term_change` (37), `close_cancels_open` (1) |
| `stopped_host` | `attach_before_ack` (5) |
| `sync_failover` | `ack_needs_local_write` (9), `no_async_ack_after_begin` (5), `begin_in_open_range` (217), `stop_at_sync_end` (1), `two_phase_leave` (220), `begin_in_every_epoch` (8), `fence_before_read` (9), `same_begin` (38), `status_after_durable_begin` (41), `ack_needs_every_copy` (69) |
| `random` | `read_in_sync_copy` (124) |

That is 28 of 31 patches. `attach_before_ack`, `same_begin` and `status_after_durable_begin` were missed at first, and
are caught since a stopped host restarts inside a partition and a mode change precedes some disasters.

**Not caught** in 500 seeds: `hold_after_end`, `proxy_reads_again` and `proxy_above_detach_gsn`. They need directed
scenarios. **Not tried:** `open_after_term_switch`, `watermark_after_records`, `watermark_after_local_success`,
`proxy_reads_first`, `fence_epoch_before_hash`, `restart_reads_term`, `attach_before_grant`, `attach_reads_term`,
`compare_before_serving`, `ordered_mode_revisions`, `stop_at_epoch_end`, `start_reads_mode`, `removal_checks_generation`
and `newest_common_session`.

## Seeds run

All on a shared 32-core machine; a `random` seed took about 0.2 s of CPU and simulated about 21 s.

| Run | Result |
|---|---|
| `random`, 125,000 seeds across successive commits | 15 failed. Each was traced to a row above or to the harness. |
| The last 60,000 of them, on one commit (f7108e5) | 3 failed: one stale refusal of a pinned point, and two bit flips that the harness had not undone. All three pass with their fixes, after which only 200 seeds were run. |
| Each other scenario except the retention ones, 200 seeds | All passed. |
| ASan and UBSan, 600 `random` seeds and 12 seeds of 12 other scenarios, on an earlier commit (ae84fca) | No report. |

100,000 seeds on one commit without a failure have not been run. A sweep of 5,000 `random` seeds reaches about 90 of the
103 probes; `splitter_dirty_blocks_coarsened` and `relay_memory_exhausted` need more data than a seed writes.

**`retention_24h` fails its last check.** Every second of the window resolves, 50 sampled ones restore exactly and etcd
stays under 1 MiB, but two nearly idle streams hold 78 MB of journal, against the scenario's bound of 64 MiB. The writes
explain about a tenth of that, so the rest is presumably the idle watermark batches, two a second per stream. The run
took 2.6 minutes with `kScrubPassInterval` temporarily raised to 1 h. Unpatched, it had not finished after 15 minutes of
CPU, of which 85% was the scrub, which reads the whole journal again 10 s after each pass.
