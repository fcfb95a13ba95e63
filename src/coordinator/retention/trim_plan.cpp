#include "coordinator/retention/trim_plan.h"

#include <algorithm>

#include "base/check.h"
#include "coordinator/points/provisional_points.h"
#include "coordinator/retention/exclusion_pins.h"
#include "coordinator/workflows/final_cut.h"
#include "protocol/group_spec.h"
#include "protocol/repeated_field.h"
#include "protocol/stream_summary.h"

namespace tidemark::coordinator {
namespace {

// A trim releases between these fractions of the size limit, beyond the excess.
constexpr uint64_t kSmallestStepDivisor = 64;
constexpr uint64_t kLargestStepDivisor = 16;
// With the largest step and one more segment, a trim then leaves three quarters of the size limit.
constexpr uint64_t kMaximumHeadroomDivisor = 8;
constexpr int kAgeSamplesPerRetention = 64;
constexpr Duration kMinimumAgeSampleInterval = 1s;

// An image of each stream that its host may have to read.
struct HostImage {
  const char* pin_name;
  Gsn (*get_gsn)(const pb::StreamSummary& summary);
};

constexpr auto kHostImages = std::to_array<HostImage>({
    // For `volume accept`, while the trim cut is inside a resync.
    {"consistent", [](const pb::StreamSummary& summary) { return get_read_gsn(summary, get_consistent_gsn(summary)); }},
    // For the comparison of a host that one failover includes and a later one excludes.
    {"production", get_production_end_gsn},
});

void update_host_image_pin(pb::Retention& retention, const OfferedPoints& points, const pb::GroupSpec& spec,
                           const pb::Cut& trim_cut, HostImage image) {
  Pin pin = make_pin(image.pin_name, {});
  *pin.mutable_cut() = trim_cut;
  bool is_needed = false;
  for (const pb::StreamSpec& stream : spec.streams()) {
    const pb::StreamSummary* summary = points.find_summary(stream.id());
    if (summary == nullptr || !summary->has_consistent_gsn() || !is_active(stream)) continue;
    const Gsn gsn = image.get_gsn(*summary);
    const bool is_readable =
        gsn >= get_stream_gsn(retention.trim_cut(), stream.id()) || is_gsn_pinned(retention, stream.id(), gsn);
    if (gsn.is_zero() || gsn >= get_stream_gsn(trim_cut, stream.id()) || !is_readable) continue;
    (*pin.mutable_cut()->mutable_overrides())[stream.id()] = to_proto(gsn);
    is_needed = true;
  }
  is_needed ? set_pin(retention, std::move(pin)) : remove_pin(retention, image.pin_name);
}

}  // namespace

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

void advance_trim_point(pb::Retention& retention, const pb::GroupSpec& spec, const OfferedPoints& points,
                        Point trim_point) {
  if (trim_point.gsn > from_proto(retention.trim_point())) {
    *retention.mutable_trim_point() = to_proto(trim_point.gsn);
    retention.set_trim_time_us(to_microseconds(trim_point.time));
  }
  const Gsn limit = from_proto(retention.trim_point());
  pb::Cut cut;
  *cut.mutable_point() = retention.trim_point();
  for (const pb::StreamSpec& stream : spec.streams()) {
    Gsn gsn = get_stream_gsn(retention.trim_cut(), stream.id());
    if (const pb::StreamSummary* summary = points.find_summary(stream.id())) {
      gsn = std::max(gsn, from_proto(summary->highest_gsn()));
    }
    if (gsn < limit) (*cut.mutable_overrides())[stream.id()] = to_proto(gsn);
  }
  for (const HostImage image : kHostImages) update_host_image_pin(retention, points, spec, cut, image);
  *retention.mutable_trim_cut() = std::move(cut);
}

void update_failover_pins(pb::Retention& retention, const OfferedPoints& points) {
  update_exclusion_pins(retention, points);
  const std::optional<Point> latest = points.find_latest_point();
  if (!latest) return;
  remove_pin(retention, kLatestPin);
  update_session_pins(retention, points, *latest);
  release_floor(retention, latest->gsn);
  update_provisional_pins(retention, points);
  if (latest->gsn >= from_proto(retention.trim_point())) return;
  TIDEMARK_PROBE("coordinator_latest_point_pinned");
  set_pin(retention, make_pin(kLatestPin, *latest));
}

}  // namespace tidemark::coordinator
