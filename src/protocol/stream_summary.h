// The rules for extending a stream, and the summary that they maintain. Every copy applies them to the same batches and
// so derives the same summary.
#pragma once

#include <climits>
#include <optional>

#include "protocol/batch.h"
#include "protocol/stream.pb.h"

namespace tidemark {

// Checks that `batch` may follow the batches in `summary`: it has the next position or opens a higher epoch, its
// records are above highest_gsn, its watermark does not move backwards, and its term has one identifier.
// Returns kFailedPrecondition otherwise.
Status validate_next_batch(const pb::StreamSummary& summary, const Batch& batch);

// `batch` must have passed validate_next_batch.
void apply_batch(pb::StreamSummary& summary, const Batch& batch);

inline Gsn get_range_first_gsn(const pb::CoverageRange& range) { return from_proto(range.first().gsn()); }
inline Gsn get_range_last_gsn(const pb::CoverageRange& range) { return from_proto(range.last().gsn()); }
// Returns the end of the last range, or zero.
Point get_coverage_end(const pb::StreamSummary& summary);
// Returns highest_gsn with its label. `summary` must have its last range.
Point get_highest_point(const pb::StreamSummary& summary);

// Returns the newest GSN at which the stream's image is a state that its volumes had, and no part of a resync or of a
// withdrawn interval. It is zero before the initial copy has ended.
Gsn get_consistent_gsn(const pb::StreamSummary& summary);
// Returns `gsn`, or kMaximumGsn, which is never trimmed, if it names the same image.
Gsn get_read_gsn(const pb::StreamSummary& summary, Gsn gsn);
// Returns the GSN that ends the last generation in which a splitter wrote the stream.
Gsn get_production_end_gsn(const pb::StreamSummary& summary);

bool contains_gsn(const pb::ProvisionalInterval& interval, Gsn gsn);
bool is_withdrawn(const pb::StreamSummary& summary, Gsn gsn);

// Removes the ranges that end before `trim_point`, except the last.
void trim_summary(pb::StreamSummary& summary, Gsn trim_point);
// Returns `summary` without the ranges that end below `first_range_end`, except the last. It does not copy the omitted
// ranges, and leaves `summary` unchanged. Of the others, it has only the first `maximum_range_count`.
pb::StreamSummary copy_summary_suffix(pb::StreamSummary& summary, Gsn first_range_end,
                                      int maximum_range_count = INT_MAX);
// Adds the omitted ranges to such a suffix, as far as `later`, a later summary of the same log, has them.
pb::StreamSummary complete_summary_suffix(pb::StreamSummary suffix, const pb::StreamSummary& later);

// Returns the last position up to which two copies hold the same batches, or nullopt if their retained epoch histories
// do not establish one.
std::optional<StreamPosition> find_common_position(const pb::StreamSummary& left, const pb::StreamSummary& right);
// Whether `log` has every batch of `prefix`.
inline bool contains_log(const pb::StreamSummary& log, const pb::StreamSummary& prefix) {
  return find_common_position(log, prefix) == from_proto(prefix.position());
}

// Returns the empty batch that opens `epoch`.
Batch make_epoch_batch(StreamId stream_id, uint64_t epoch);

}  // namespace tidemark
