#include "journal/log/header_ranges.h"

#include <deque>

#include "protocol/stream_summary.h"

namespace tidemark::journal {

pb::StreamSummary HeaderRanges::make_header_summary(uint32_t segment_id, pb::StreamSummary& summary) {
  pb::StreamSummary stored = copy_summary_suffix(summary, earlier_ranges_end_);
  if (stored.ranges_size() < summary.ranges_size()) stored.set_earlier_ranges_segment_id(earlier_segment_id_);
  if (stored.ranges_size() > kMaximumRepeatedCount) {
    earlier_segment_id_ = segment_id;
    earlier_ranges_end_ = get_coverage_end(summary).gsn;
  }
  return stored;
}

Result<pb::StreamSummary> load_earlier_ranges(const View& view, pb::StreamSummary summary) {
  uint32_t segment_id = summary.earlier_ranges_segment_id();
  if (segment_id == 0) return summary;
  summary.clear_earlier_ranges_segment_id();
  std::deque<pb::CoverageRange> ranges(summary.ranges().begin(), summary.ranges().end());
  while (segment_id != 0) {
    const size_t index = view.find_segment_index(segment_id);
    if (index == view.get_segment_count() || view.get_segment(index).descriptor.id != segment_id) break;
    TIDEMARK_PROBE("journal_earlier_ranges_loaded");
    ASSIGN_OR_RETURN(const SegmentPrologue earlier, read_segment_prologue(*view.get_segment(index).file, segment_id));
    const auto& earlier_ranges = earlier.summary.ranges();
    ranges.insert(
        ranges.begin(), earlier_ranges.begin(),
        std::ranges::lower_bound(earlier_ranges, get_range_first_gsn(ranges.front()), {}, get_range_first_gsn));
    segment_id = earlier.summary.earlier_ranges_segment_id();
  }
  summary.mutable_ranges()->Assign(ranges.begin(), ranges.end());
  return summary;
}

}  // namespace tidemark::journal
