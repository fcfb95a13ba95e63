#include "coordinator/retention/catch_up_pacer.h"

#include <algorithm>

namespace tidemark::coordinator {
namespace {

// Exceeds the queueing delay of a saturated link plus the delay of the reports, so the trailing stream never waits.
constexpr Duration kMinimumHorizonLead = 2s;
constexpr Duration kCoverageProgressTimeout = 5s;
// There is a horizon while the log above the lowest coverage exceeds this fraction of journal_size.
constexpr uint64_t kUnofferedLogDivisor = 2;
// This fraction of journal_size lies between the lowest coverage and the horizon.
constexpr uint64_t kHorizonLogDivisor = 16;

}  // namespace

void CatchUpPacer::record_coverage(Point lowest_coverage, Point newest_label, MonotonicTime now) {
  if (lowest_coverage_ && lowest_coverage.gsn > lowest_coverage_->gsn) {
    const bool has_backlog = newest_label.time - lowest_coverage.time >= kMinimumHorizonLead;
    catch_up_expiry_time_ = has_backlog ? now + kCoverageProgressTimeout : now;
  }
  lowest_coverage_ = lowest_coverage;
}

std::optional<Gsn> CatchUpPacer::find_send_horizon(JournalFootprint footprint, uint64_t journal_size_bytes,
                                                   Gsn trim_gsn) const {
  // A host that returns after a long absence would otherwise stop the others until it has reached the trim point.
  if (!lowest_coverage_ || lowest_coverage_->gsn < trim_gsn) return std::nullopt;
  std::ranges::sort(footprint.segments, {}, &LogSegment::last_gsn);
  std::optional<Gsn> horizon;
  uint64_t unoffered_bytes = footprint.retained_bytes;
  uint64_t lead_bytes = 0;
  for (const LogSegment& segment : footprint.segments) {
    if (segment.last_gsn <= lowest_coverage_->gsn) {
      unoffered_bytes -= std::min(unoffered_bytes, segment.bytes);
      continue;
    }
    lead_bytes += segment.bytes;
    if (lead_bytes >= journal_size_bytes / kHorizonLogDivisor &&
        segment.last_time >= lowest_coverage_->time + kMinimumHorizonLead) {
      horizon = segment.last_gsn;
      break;
    }
  }
  return unoffered_bytes > journal_size_bytes / kUnofferedLogDivisor ? horizon : std::nullopt;
}

}  // namespace tidemark::coordinator
