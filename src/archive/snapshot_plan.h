// Decides which snapshots a stream needs. A damaged span counts as absent. It does no I/O.
#pragma once

#include "archive/stream_view.h"

namespace tidemark::archive {

// Returns the GSN from which the log continues to its end without a restart.
Gsn find_continuous_log_start(const StreamView& view);

// Returns nullopt if the newest image is readable, or else the lowest GSN whose snapshot would make it so.
std::optional<Gsn> find_missing_base(const StreamView& view);

// Returns the intervals of the continuous log from `lowest_gsn` on that have a point and are unreadable, ascending. A
// snapshot of the first GSN of one makes it readable up to its next revert.
std::vector<GsnInterval> list_unreadable_log_intervals(const StreamView& view, Gsn lowest_gsn);

// Returns the first of `snapshot_gsns` that is readable and has no snapshot of its own.
std::optional<Gsn> find_pending_snapshot(const StreamView& view, const std::set<Gsn>& snapshot_gsns);

// Returns the GSN after which the log up to `at` has neither a gap, nor a point, nor the generation of an earlier
// point, or nullopt if `at` is not such a GSN. A final cut is in the generation of its point.
std::optional<Gsn> find_start_of_uncovered_log(const StreamView& view, Gsn at);

// Returns the size of the logs after the newest snapshot, which bounds that of the next incremental one.
uint64_t sum_log_bytes_since_snapshot(const StreamView& view);

// Returns the image that a snapshot of the readable image `at` should be based on. That bounds both the number of
// layers and the storage of overwritten blocks, unless the previous full snapshot exceeds `available_bytes`.
Gsn choose_snapshot_parent(const StreamView& view, Gsn at, uint64_t available_bytes = UINT64_MAX);

}  // namespace tidemark::archive
