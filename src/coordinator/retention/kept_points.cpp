#include "coordinator/retention/kept_points.h"

#include <algorithm>
#include <array>
#include <limits>
#include <span>

#include "protocol/group_spec.h"
#include "protocol/repeated_field.h"

namespace tidemark::coordinator {
namespace {

struct ScheduleStep {
  Duration maximum_age;
  Duration spacing;
};

// Each spacing divides the next, so a point that is the newest of a long interval is that of the shorter ones too.
constexpr std::array<ScheduleStep, 4> kSchedule{{{1min, 1s}, {10min, 10s}, {1h, 1min}, {24h, 15min}}};
// Beyond the schedule, the spacing doubles until the retention has at most this many intervals.
constexpr int kMaximumIntervalsPerRetention = 192;
// Only a clock that jumps back and forth makes the schedule exceed this.
constexpr size_t kMaximumPointCount = 512;
constexpr size_t kDroppedShareDivisor = 4;
// Dropping a point that has less than this fraction of the average exclusive bytes would gain next to nothing.
constexpr uint64_t kNegligibleBytesDivisor = 8;

// Sums the distances between labels, so that ages never decrease where the clock ran backwards.
std::vector<Duration> list_ages(const std::vector<KeptPoint>& points) {
  std::vector<Duration> ages(points.size());
  for (size_t index = points.size(); index-- > 1;) {
    ages[index - 1] = ages[index] + std::max(points[index].point.time - points[index - 1].point.time, Duration::zero());
  }
  return ages;
}

template <typename SpacingGetter>
void keep_newest_per_interval(std::vector<KeptPoint>& points, SpacingGetter get_spacing) {
  std::vector<KeptPoint> kept;
  for (size_t index = 0; index < points.size(); ++index) {
    const auto get_interval = [&](size_t each) {
      return points[each].point.time.time_since_epoch() / get_spacing(index);
    };
    if (index == 0 || index + 1 == points.size() || get_interval(index) != get_interval(index + 1) ||
        points[index].excluded_hosts != points[index + 1].excluded_hosts) {
      kept.push_back(points[index]);
    }
  }
  points = std::move(kept);
}

// Returns the gap that dropping the point would leave, in scheduled spacings.
double measure_relative_gap(const std::vector<KeptPoint>& points, const std::vector<Duration>& ages, size_t index,
                            Duration retention) {
  const size_t next_index = std::min(index + 1, points.size() - 1);
  if (points[index].excluded_hosts != points[next_index].excluded_hosts) return std::numeric_limits<double>::max();
  return to_seconds(ages[index - 1] - ages[next_index]) / to_seconds(get_scheduled_spacing(ages[index], retention));
}

}  // namespace

std::vector<KeptPoint> list_kept_points(const pb::Retention& retention) {
  std::vector<KeptPoint> points;
  for (const Pin& pin : retention.pins()) {
    if (!is_kept_pin(pin)) continue;
    points.push_back({{from_proto(pin.cut().point()), to_wall_time(pin.time_us())}, to_host_set(pin.excluded_hosts())});
  }
  std::ranges::sort(points, {}, [](const KeptPoint& kept) { return kept.point.gsn; });
  return points;
}

void store_kept_points(pb::Retention& retention, const std::vector<KeptPoint>& points) {
  std::map<Gsn, const KeptPoint*> missing_points;
  for (const KeptPoint& kept : points) missing_points.emplace(kept.point.gsn, &kept);
  erase_elements(*retention.mutable_pins(), [&](const Pin& pin) {
    return is_kept_pin(pin) && missing_points.erase(from_proto(pin.cut().point())) == 0;
  });
  for (const auto& [gsn, kept] : missing_points) {
    *retention.add_pins() = make_pin(kKeptPinPrefix + format_gsn(gsn), kept->point, kept->excluded_hosts);
  }
}

Duration get_scheduled_spacing(Duration age, Duration retention) {
  for (const ScheduleStep& step : kSchedule) {
    if (age < step.maximum_age) return step.spacing;
  }
  Duration spacing = kSchedule.back().spacing;
  while (retention / spacing > kMaximumIntervalsPerRetention) spacing *= 2;
  return spacing;
}

void apply_schedule(std::vector<KeptPoint>& points, Duration retention) {
  const std::vector<Duration> ages = list_ages(points);
  keep_newest_per_interval(points, [&](size_t index) { return get_scheduled_spacing(ages[index], retention); });
  while (points.size() > kMaximumPointCount) drop_nearest_points(points, {}, UINT64_MAX, retention);
}

void apply_uniform_spacing(std::vector<KeptPoint>& points, Duration spacing) {
  keep_newest_per_interval(points, [spacing](size_t) { return spacing; });
}

void drop_nearest_points(std::vector<KeptPoint>& points, const std::map<Gsn, uint64_t>& exclusive_bytes,
                         uint64_t excess_bytes, Duration retention) {
  const auto get_bytes = [&](const KeptPoint& kept) {
    const auto entry = exclusive_bytes.find(kept.point.gsn);
    return entry == exclusive_bytes.end() ? 0 : entry->second;
  };
  if (points.size() <= 1) return points.clear();
  uint64_t total_bytes = 0;
  for (const KeptPoint& kept : std::span(points).subspan(1)) total_bytes += get_bytes(kept);
  const uint64_t negligible_bytes = total_bytes / points.size() / kNegligibleBytesDivisor;

  const size_t final_count = points.size() - std::max<size_t>(points.size() / kDroppedShareDivisor, 1);
  for (uint64_t freed_bytes = 0; freed_bytes < excess_bytes && points.size() > final_count;) {
    const std::vector<Duration> ages = list_ages(points);
    const auto get_rank = [&](size_t index) {
      return std::tuple(get_bytes(points[index]) < negligible_bytes,
                        measure_relative_gap(points, ages, index, retention), index);
    };
    auto best = get_rank(1);
    for (size_t index = 2; index < points.size(); ++index) best = std::min(best, get_rank(index));
    const auto dropped = points.begin() + static_cast<ptrdiff_t>(std::get<size_t>(best));
    freed_bytes += get_bytes(*dropped);
    points.erase(dropped);
  }
}

// With the default, a point survives even if every block of the volumes is overwritten after it.
uint64_t get_thinned_size_bytes(const pb::GroupSpec& spec) {
  if (spec.settings().has_thinned_size_bytes()) return spec.settings().thinned_size_bytes();
  uint64_t bytes = spec.settings().journal_size_bytes();
  for (const pb::StreamSpec& stream : spec.streams()) {
    for (const pb::VolumeSpec& volume : stream.volumes()) {
      if (!volume.sizes().empty()) bytes += volume.sizes().rbegin()->bytes();
    }
  }
  return bytes;
}

std::vector<SpacingTier> list_spacing_tiers(const std::vector<KeptPoint>& points, WallTime trim_time,
                                            Duration retention) {
  const std::vector<Duration> ages = list_ages(points);
  std::vector<SpacingTier> tiers;
  Duration tier_spacing{};
  WallTime next_time = trim_time;
  for (size_t index = points.size(); index-- > 0;) {
    const WallTime time = points[index].point.time;
    const Duration spacing = get_scheduled_spacing(ages[index], retention);
    if (std::exchange(tier_spacing, spacing) != spacing) tiers.push_back({.newest_time = time});
    SpacingTier& tier = tiers.back();
    tier.oldest_time = time;
    ++tier.point_count;
    tier.maximum_spacing = std::max(tier.maximum_spacing, std::exchange(next_time, time) - time);
  }
  return tiers;
}

}  // namespace tidemark::coordinator
