// Bounds the ranges in the summary of each segment's header. A long list is stored once: later headers begin with its
// last range, and name its segment in `earlier_ranges_segment_id`.
#pragma once

#include "journal/view.h"
#include "protocol/stream.pb.h"

namespace tidemark::journal {

// A new object starts with a whole summary. Not thread-safe.
class HeaderRanges {
 public:
  // A header with more ranges is referred to instead of repeated.
  static constexpr int kMaximumRepeatedCount = 64;

  // Returns what the header of `segment_id` stores of `summary`, which stays unchanged.
  pb::StreamSummary make_header_summary(uint32_t segment_id, pb::StreamSummary& summary);

 private:
  uint32_t earlier_segment_id_ = 0;
  Gsn earlier_ranges_end_;
};

// Adds the ranges that `summary`, which derives from a header, leaves to earlier segments of `view`. Those of trimmed
// segments end below the floor. Corruption is no error.
Result<pb::StreamSummary> load_earlier_ranges(const Directory& directory, const View& view, pb::StreamSummary summary);

}  // namespace tidemark::journal
