// Rewrites sealed segments with zstd and delta records before they are indexed; see journal/encoding.md.
#pragma once

#include "journal/journal_state.h"

namespace tidemark::journal {

// Not thread-safe: the caller excludes all other maintenance.
class Reencoder {
 public:
  explicit Reencoder(JournalState& state) : state_(state) {}

  // Replaces the sealed tail segment `segment_id`, and returns whether it did. It skips a segment that `trim_point` has
  // reached, that is damaged, or whose sampled records would shrink too little, and it skips segments for a while after
  // appends have been faster than re-encoding, or after several segments were not worth it.
  Result<bool> try_reencode(uint32_t segment_id, Gsn trim_point);

 private:
  void skip_segments_after(const Segment& unprofitable);
  Status rewrite_segment(const View& view, const Segment& segment);

  JournalState& state_;
  uint32_t next_eligible_segment_id_ = 0;
  uint64_t unprofitable_bytes_ = 0;  // Of the segments that were sampled since the last rewrite.
};

// Returns `batch`, which was read from the log of `view`, with ordinary records instead of deltas.
Result<Batch> expand_deltas(const View& view, const Batch& batch);

}  // namespace tidemark::journal
