#include "journal/log/header_ranges.h"

#include <deque>

#include "base/log.h"
#include "journal/log/segment_replay.h"
#include "protocol/stream_summary.h"

namespace tidemark::journal {
namespace {

// If the header of the segment at `index` is corrupt, a replay of its predecessor yields the same ranges. Each
// predecessor that is corrupt too costs only the ranges in it.
Result<pb::StreamSummary> read_summary_before(const Directory& directory, const View& view, size_t index) {
  const Segment& segment = view.get_segment(index);
  Result<SegmentPrologue> prologue = read_segment_prologue(*segment.file, segment.descriptor.id);
  if (prologue) return std::move(prologue->summary);
  Error error = prologue.error();
  while (error.code == ErrorCode::kCorruption) {
    spdlog::warn("segment_ranges_unreadable error={}", error.message);
    if (index == 0) return pb::StreamSummary();
    const SegmentDescriptor& descriptor = view.get_segment(--index).descriptor;
    Result<ReplayedSegment> replayed =
        replay_segment(directory, descriptor.id, descriptor.total.last_position, *view.damage_log);
    if (replayed) return std::move(replayed->summary);
    error = replayed.error();
  }
  return std::unexpected(std::move(error));
}

}  // namespace

pb::StreamSummary HeaderRanges::make_header_summary(uint32_t segment_id, pb::StreamSummary& summary) {
  pb::StreamSummary stored = copy_summary_suffix(summary, earlier_ranges_end_);
  if (stored.ranges_size() < summary.ranges_size()) stored.set_earlier_ranges_segment_id(earlier_segment_id_);
  if (stored.ranges_size() > kMaximumRepeatedCount) {
    earlier_segment_id_ = segment_id;
    earlier_ranges_end_ = get_coverage_end(summary).gsn;
  }
  return stored;
}

Result<pb::StreamSummary> load_earlier_ranges(const Directory& directory, const View& view, pb::StreamSummary summary) {
  uint32_t segment_id = summary.earlier_ranges_segment_id();
  if (segment_id == 0) return summary;
  summary.clear_earlier_ranges_segment_id();
  std::deque<pb::CoverageRange> ranges(summary.ranges().begin(), summary.ranges().end());
  while (segment_id != 0) {
    const size_t index = view.find_segment_index(segment_id);
    if (index == view.get_segment_count() || view.get_segment(index).descriptor.id != segment_id) break;
    TIDEMARK_PROBE("journal_earlier_ranges_loaded");
    ASSIGN_OR_RETURN(const pb::StreamSummary earlier, read_summary_before(directory, view, index));
    const auto& earlier_ranges = earlier.ranges();
    ranges.insert(
        ranges.begin(), earlier_ranges.begin(),
        std::ranges::lower_bound(earlier_ranges, get_range_first_gsn(ranges.front()), {}, get_range_first_gsn));
    segment_id = earlier.earlier_ranges_segment_id();
  }
  summary.mutable_ranges()->Assign(ranges.begin(), ranges.end());
  return summary;
}

}  // namespace tidemark::journal
