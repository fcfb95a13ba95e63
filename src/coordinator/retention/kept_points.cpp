#include "coordinator/retention/kept_points.h"

#include <algorithm>
#include <array>
#include <limits>
#include <ranges>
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
// Only a long backlog, or a clock that jumps back and forth, makes the schedule exceed this.
constexpr size_t kMaximumPointCount = 512;
constexpr size_t kMaximumOverwriteCount = 32;
// With the overwrites and the schedule of a day, these stay within kMaximumPointCount.
constexpr size_t kMaximumBookmarkedCount = 200;
constexpr size_t kDroppedShareDivisor = 4;
// Dropping a point that has less than this fraction of the average exclusive bytes would gain next to nothing.
constexpr uint64_t kNegligibleBytesDivisor = 8;

Duration measure_label_distance(const KeptPoint& earlier, const KeptPoint& later) {
  return std::max(later.point.time - earlier.point.time, Duration::zero());
}

// A forward jump of the sequencer's clock overstates the distance between labels, and a backlog overstates the elapsed
// time before it, so an age is the smaller of the two. Ages never decrease toward the oldest point.
std::vector<Duration> list_ages(const std::vector<KeptPoint>& points) {
  std::vector<Duration> ages(points.size());
  Duration label_age{};
  for (size_t index = points.size(); index-- > 1;) {
    const KeptPoint& earlier = points[index - 1];
    const Duration distance = measure_label_distance(earlier, points[index]);
    label_age += distance;
    ages[index - 1] = ages[index] + distance;
    if (!earlier.elapsed_time || !points.back().elapsed_time) continue;
    ages[index - 1] = std::max(ages[index], std::min(label_age, *points.back().elapsed_time - *earlier.elapsed_time));
  }
  return ages;
}

// The smallest overwrites beyond the limit lose their exemption from the schedule, the newer one first.
void limit_overwrite_count(std::vector<KeptPoint>& points) {
  std::vector<KeptPoint*> exempt_points;
  for (KeptPoint& kept : points) {
    if (kept.overwrite_bytes != 0) exempt_points.push_back(&kept);
  }
  std::ranges::sort(exempt_points, {}, [](const KeptPoint* kept) {
    return std::pair(UINT64_MAX - kept->overwrite_bytes, kept->point.gsn);
  });
  for (size_t index = kMaximumOverwriteCount; index < exempt_points.size(); ++index)
    exempt_points[index]->overwrite_bytes = 0;
}

// Beyond `maximum_count`, the bookmarks that are nearest to the next one lose their exemption from the schedule.
// Returns the number of remaining ones.
size_t limit_bookmarked_count(std::vector<KeptPoint>& points, bool has_admin_bookmark, size_t maximum_count) {
  std::vector<KeptPoint*> bookmarked;
  for (KeptPoint& kept : points) {
    if (kept.is_bookmarked && kept.has_admin_bookmark == has_admin_bookmark) bookmarked.push_back(&kept);
  }
  const auto measure_next_distance = [&](size_t index) {
    return index + 1 < bookmarked.size() ? measure_label_distance(*bookmarked[index], *bookmarked[index + 1])
                                         : Duration::max();
  };
  while (bookmarked.size() > maximum_count) {
    const size_t nearest_index =
        std::ranges::min(std::views::iota(size_t{0}, bookmarked.size()), {}, measure_next_distance);
    bookmarked[nearest_index]->is_bookmarked = bookmarked[nearest_index]->has_admin_bookmark = false;
    bookmarked.erase(bookmarked.begin() + static_cast<ptrdiff_t>(nearest_index));
  }
  return bookmarked.size();
}

// In the order in which points are dropped.
enum class DropClass : uint8_t { kScheduled, kMiddleOverwrite, kOldest, kNewestOverwrite, kFirstOverwrite };

std::vector<DropClass> list_drop_classes(const std::vector<KeptPoint>& points) {
  std::vector<DropClass> classes(points.size(), DropClass::kScheduled);
  classes.front() = DropClass::kOldest;
  std::vector<size_t> indexes;
  for (size_t index = 0; index < points.size(); ++index) {
    if (points[index].overwrite_bytes == 0) continue;
    classes[index] = DropClass::kMiddleOverwrite;
    if (indexes.empty() || !points[index].continues_overwrite) indexes.push_back(index);
  }
  if (indexes.empty()) return classes;
  classes[indexes.back()] = DropClass::kNewestOverwrite;
  classes[indexes.front()] = DropClass::kFirstOverwrite;
  return classes;
}

template <typename SpacingGetter>
void keep_newest_per_interval(std::vector<KeptPoint>& points, SpacingGetter get_spacing) {
  std::vector<KeptPoint> kept;
  for (size_t index = 0; index < points.size(); ++index) {
    const auto get_interval = [&](size_t each) {
      return points[each].point.time.time_since_epoch() / get_spacing(index);
    };
    if (index == 0 || index + 1 == points.size() || get_interval(index) != get_interval(index + 1) ||
        points[index].overwrite_bytes != 0 || points[index].is_bookmarked ||
        points[index].excluded_hosts != points[index + 1].excluded_hosts) {
      kept.push_back(points[index]);
    } else {
      kept.back().precedes_gap |= points[index].precedes_gap;
    }
  }
  points = std::move(kept);
}

// Returns the gap that dropping the point would leave, in scheduled spacings.
double measure_relative_gap(const std::vector<KeptPoint>& points, const std::vector<Duration>& ages, size_t index,
                            Duration retention) {
  const size_t next_index = std::min(index + 1, points.size() - 1);
  if (index == 0 || points[index].excluded_hosts != points[next_index].excluded_hosts)
    return std::numeric_limits<double>::max();
  const Duration gap = measure_label_distance(points[index - 1], points[index]) +
                       measure_label_distance(points[index], points[next_index]);
  return to_seconds(gap) / to_seconds(get_scheduled_spacing(ages[index], retention));
}

Gsn get_gsn(const KeptPoint& kept) { return kept.point.gsn; }

std::vector<KeptPoint> list_points(const pb::Retention& retention, pb::PinOwner owner) {
  std::vector<KeptPoint> points;
  for (const Pin& pin : retention.pins()) {
    if (pin.owner() != owner) continue;
    points.push_back({.point = {from_proto(pin.cut().point()), to_wall_time(pin.time_us())},
                      .excluded_hosts = to_host_set(pin.excluded_hosts()),
                      .overwrite_bytes = pin.overwrite_bytes(),
                      .precedes_gap = pin.precedes_gap(),
                      .continues_overwrite = pin.continues_overwrite()});
    if (pin.has_elapsed_us()) points.back().elapsed_time = Duration(pin.elapsed_us());
  }
  std::ranges::sort(points, {}, get_gsn);
  return points;
}

void store_attributes(const KeptPoint& kept, Pin& pin) {
  if (kept.elapsed_time) pin.set_elapsed_us(kept.elapsed_time->count());
  pin.set_overwrite_bytes(kept.overwrite_bytes);
  pin.set_precedes_gap(kept.precedes_gap);
  pin.set_continues_overwrite(kept.continues_overwrite);
}

void store_points(pb::Retention& retention, pb::PinOwner owner, const std::vector<KeptPoint>& points) {
  std::map<Gsn, const KeptPoint*> missing_points;
  for (const KeptPoint& kept : points) missing_points.emplace(kept.point.gsn, &kept);
  for (Pin& pin : *retention.mutable_pins()) {
    const auto kept = missing_points.find(from_proto(pin.cut().point()));
    if (pin.owner() == owner && kept != missing_points.end()) store_attributes(*kept->second, pin);
  }
  erase_elements(*retention.mutable_pins(), [&](const Pin& pin) {
    return pin.owner() == owner && missing_points.erase(from_proto(pin.cut().point())) == 0;
  });
  for (const auto& [gsn, kept] : missing_points) {
    store_attributes(*kept,
                     *retention.add_pins() = make_pin({owner, format_gsn(gsn)}, kept->point, kept->excluded_hosts));
  }
}

}  // namespace

std::vector<KeptPoint> list_kept_points(const pb::Retention& retention) {
  return list_points(retention, pb::PIN_OWNER_KEPT_POINT);
}

void store_kept_points(pb::Retention& retention, const std::vector<KeptPoint>& points) {
  store_points(retention, pb::PIN_OWNER_KEPT_POINT, points);
}

std::vector<KeptPoint> list_overwrite_candidates(const pb::Retention& retention) {
  return list_points(retention, pb::PIN_OWNER_OVERWRITE_CANDIDATE);
}

void store_overwrite_candidates(pb::Retention& retention, const std::vector<KeptPoint>& points) {
  store_points(retention, pb::PIN_OWNER_OVERWRITE_CANDIDATE, points);
}

std::vector<KeptPoint> merge_overwrite_candidates(std::vector<KeptPoint> stored, const std::vector<KeptPoint>& detected,
                                                  Gsn trim_gsn) {
  for (const KeptPoint& candidate : detected) {
    const auto known = std::ranges::lower_bound(stored, candidate.point.gsn, {}, get_gsn);
    if (known == stored.end() || get_gsn(*known) != candidate.point.gsn) {
      stored.insert(known, candidate);
    } else if (candidate.overwrite_bytes / 2 >= known->overwrite_bytes) {
      known->overwrite_bytes = candidate.overwrite_bytes;
    }
  }
  std::erase_if(stored, [&](const KeptPoint& kept) { return kept.point.gsn < trim_gsn; });
  limit_overwrite_count(stored);
  std::erase_if(stored, [](const KeptPoint& kept) { return kept.overwrite_bytes == 0; });
  return stored;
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
  limit_overwrite_count(points);
  const size_t admin_count = limit_bookmarked_count(points, /*has_admin_bookmark=*/true, kMaximumBookmarkedCount);
  limit_bookmarked_count(points, /*has_admin_bookmark=*/false, kMaximumBookmarkedCount - admin_count);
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

  // What one point frees is known exactly, but several also free what they share, which the copies must report first.
  // Trimming adds a scheduled point at any time, so a single one must not shield the others.
  const bool may_drop_any_class = std::ranges::count(list_drop_classes(points), DropClass::kScheduled) <= 1;
  const size_t final_count =
      may_drop_any_class ? 0 : points.size() - std::max<size_t>(points.size() / kDroppedShareDivisor, 1);
  for (uint64_t freed_bytes = 0; freed_bytes < excess_bytes && points.size() > final_count;) {
    const std::vector<Duration> ages = list_ages(points);
    const std::vector<DropClass> classes = list_drop_classes(points);
    const auto get_rank = [&](size_t index) {
      return std::tuple(classes[index], points[index].has_admin_bookmark, points[index].is_bookmarked,
                        get_bytes(points[index]) < negligible_bytes,
                        measure_relative_gap(points, ages, index, retention), index);
    };
    auto best = get_rank(0);
    for (size_t index = 1; index < points.size(); ++index) best = std::min(best, get_rank(index));
    const bool is_scheduled = std::get<DropClass>(best) == DropClass::kScheduled;
    if (!is_scheduled && !may_drop_any_class) return;
    const auto dropped = points.begin() + static_cast<ptrdiff_t>(std::get<size_t>(best));
    freed_bytes += get_bytes(*dropped);
    if (dropped != points.begin()) std::prev(dropped)->precedes_gap |= dropped->precedes_gap;
    points.erase(dropped);
    if (!is_scheduled) return;
  }
}

uint64_t sum_volume_bytes(const pb::GroupSpec& spec) {
  uint64_t bytes = 0;
  for (const pb::StreamSpec& stream : spec.streams()) {
    for (const pb::VolumeSpec& volume : stream.volumes()) {
      if (!volume.sizes().empty()) bytes += volume.sizes().rbegin()->bytes();
    }
  }
  return bytes;
}

// With the default, the points before two overwrites of every block survive.
uint64_t get_thinned_size_bytes(const pb::GroupSpec& spec) {
  if (spec.settings().has_thinned_size_bytes()) return spec.settings().thinned_size_bytes();
  return spec.settings().journal_size_bytes() + 2 * sum_volume_bytes(spec);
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
