#include "coordinator/retention/trim_plan.h"

#include <algorithm>

#include "coordinator/points/required_pins.h"

namespace tidemark::coordinator {
namespace {

// A trim releases between these fractions of the size limit, beyond the excess.
constexpr uint64_t kSmallestStepDivisor = 64;
constexpr uint64_t kLargestStepDivisor = 16;
// With the largest step and one more segment, a trim then leaves three quarters of the size limit.
constexpr uint64_t kMaximumHeadroomDivisor = 8;
// Well within the fifth by which the log limits exceed the size limit, so that appends need not wait.
constexpr uint64_t kInitialCopyStepDivisor = 32;
constexpr int kAgeSamplesPerRetention = 64;
constexpr Duration kMinimumAgeSampleInterval = 1s;

}  // namespace

Gsn get_history_start(const pb::StreamSpec& stream) {
  return stream.is_joining() ? kMaximumGsn : from_proto(stream.required_after());
}

bool must_trim_initial_copies(const JournalFootprint& footprint, uint64_t size_limit_bytes) {
  return footprint.initial_copy_bytes > size_limit_bytes / kInitialCopyStepDivisor;
}

std::optional<LogSegment> choose_segment_to_trim(JournalFootprint footprint, uint64_t size_limit_bytes, TrimPace pace,
                                                 std::optional<Gsn> latest) {
  const uint64_t threshold_bytes =
      size_limit_bytes - std::min(pace.headroom_bytes, size_limit_bytes / kMaximumHeadroomDivisor);
  if (footprint.retained_bytes <= threshold_bytes) return std::nullopt;
  const uint64_t target_bytes = threshold_bytes - std::clamp(pace.step_bytes, size_limit_bytes / kSmallestStepDivisor,
                                                             size_limit_bytes / kLargestStepDivisor);
  std::ranges::sort(footprint.segments, {}, &LogSegment::last_gsn);
  std::optional<LogSegment> chosen;
  for (const LogSegment& segment : footprint.segments) {
    if (footprint.retained_bytes <= target_bytes) break;
    if (latest && segment.last_gsn > *latest) {
      if (footprint.retained_bytes <= size_limit_bytes) break;
      latest.reset();
    }
    footprint.retained_bytes -= std::min(segment.bytes, footprint.retained_bytes);
    chosen = segment;
  }
  return chosen;
}

bool fits_size_limit(uint64_t retained_bytes, uint64_t size_limit_bytes) {
  return retained_bytes <= size_limit_bytes - size_limit_bytes / kMaximumHeadroomDivisor;
}

Duration get_age_sample_interval(Duration retention) {
  return std::max(retention / kAgeSamplesPerRetention, kMinimumAgeSampleInterval);
}

std::optional<Point> find_expired_point(const pb::CoordinatorState& state, Duration elapsed, Duration retention) {
  std::optional<Point> expired;
  for (const pb::CoordinatorState::AgeSample& sample : state.age_samples()) {
    if (Duration(sample.elapsed_us()) + retention <= elapsed) expired = from_proto(sample.point());
  }
  return expired;
}

void advance_trim_point(pb::Retention& retention, const pb::GroupSpec& spec, const pb::CoordinatorState& state,
                        const OfferedPoints& points, Point trim_point) {
  const Gsn limit = std::max(trim_point.gsn, from_proto(retention.trim_point()));
  pb::Cut cut;
  *cut.mutable_point() = to_proto(limit);
  for (const pb::StreamSpec& stream : spec.streams()) {
    Gsn gsn = get_stream_gsn(retention.trim_cut(), stream.id());
    if (const pb::StreamSummary* summary = points.find_summary(stream.id())) {
      gsn = std::max(gsn, from_proto(summary->highest_gsn()));
    }
    gsn = std::min(gsn, std::max(limit, get_history_start(stream)));
    if (gsn != limit) (*cut.mutable_overrides())[stream.id()] = to_proto(gsn);
  }
  replace_required_pins(retention, compute_required_pins({spec, state, retention, points}, cut));
  if (trim_point.gsn > from_proto(retention.trim_point())) {
    *retention.mutable_trim_point() = to_proto(trim_point.gsn);
    retention.set_trim_time_us(to_microseconds(trim_point.time));
  }
  *retention.mutable_trim_cut() = std::move(cut);
}

}  // namespace tidemark::coordinator
