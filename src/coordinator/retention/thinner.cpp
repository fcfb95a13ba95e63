#include "coordinator/retention/thinner.h"

#include <algorithm>

#include "base/units.h"
#include "coordinator/retention/disk_space.h"
#include "coordinator/retention/trim_plan.h"

namespace tidemark::coordinator {
namespace {

// The copies report the effect of dropped points within this time.
constexpr Duration kDropInterval = 500ms;
// While a disk lacks this fraction of its kept points' storage, new points would replace them as fast as they are
// dropped.
constexpr uint64_t kShortDiskDivisor = 4;
constexpr Duration kEventInterval = 10min;

Gsn get_gsn(const KeptPoint& kept) { return kept.point.gsn; }

// Returns the points of the bookmarks that are not automatic.
std::map<Gsn, KeptPoint> list_bookmarked_points(const GroupStore& store) {
  std::map<Gsn, KeptPoint> points;
  for (const Versioned<pb::BookmarkRecord>& bookmark : store.list_bookmarks()) {
    if (bookmark->cause() != pb::HOLD_CAUSE_OPERATOR) continue;
    const Point point = from_proto(bookmark->point());
    points.try_emplace(point.gsn, KeptPoint{point}).first->second.has_admin_bookmark |=
        bookmark->operator_name().empty();
  }
  return points;
}

void mark_bookmarked_points(std::vector<KeptPoint>& points, const std::map<Gsn, KeptPoint>& bookmarked_points) {
  for (KeptPoint& kept : points) {
    const auto entry = bookmarked_points.find(kept.point.gsn);
    kept.is_bookmarked = entry != bookmarked_points.end();
    kept.has_admin_bookmark = kept.is_bookmarked && entry->second.has_admin_bookmark;
  }
}

// The storage that some copies need only for kept points.
struct HistorySize {
  // Bytes that only an ended pin holds do not count.
  void add_copy(const pb::HistoryUsage& usage, const std::vector<KeptPoint>& points) {
    uint64_t ended_bytes = 0;
    const int count = std::min({usage.pin_terms_size(), usage.pin_indexes_size(), usage.pin_exclusive_bytes_size()});
    for (int index = 0; index < count; ++index) {
      const Gsn pin{usage.pin_terms(index), usage.pin_indexes(index)};
      const bool is_kept = std::ranges::binary_search(points, pin, {}, get_gsn);
      (is_kept ? exclusive_bytes[pin] : ended_bytes) += usage.pin_exclusive_bytes(index);
    }
    if (!points.empty()) total_bytes += usage.bytes() - std::min(usage.bytes(), ended_bytes);
  }

  uint64_t total_bytes = 0;
  std::map<Gsn, uint64_t> exclusive_bytes;
};

std::vector<const CopyReport*> list_primary_reports(const JournaledGroup& group) {
  std::vector<const CopyReport*> reports;
  const auto spec = group.store.get_spec();
  for (const pb::StreamSpec& stream : spec->streams()) {
    const CopyReport* copy = group.copies.find_copy(stream.id(), group.store.get_copy_set(stream.id())->primary());
    if (copy != nullptr) reports.push_back(copy);
  }
  return reports;
}

HistorySize measure_group_history(const JournaledGroup& group, const std::vector<KeptPoint>& points) {
  HistorySize size;
  for (const CopyReport* copy : list_primary_reports(group)) size.add_copy(copy->history(), points);
  return size;
}

std::string describe_cause(const pb::CoordinatorState::ThinningReduction& reduction, const pb::GroupSpec& spec) {
  if (reduction.low_appliances().empty()) {
    return fmt::format("thinned_size={} is reached", format_size(get_thinned_size_bytes(spec)));
  }
  return fmt::format("appliances={} are low on disk space", format_names(to_host_set(reduction.low_appliances())));
}

// Returns nullptr unless a reduction can have affected the points that are within the retention now.
const pb::CoordinatorState::ThinningReduction* find_recent_reduction(const GroupStore& store,
                                                                     const pb::CoordinatorState& state) {
  const Duration age = store.get_elapsed_time() - Duration(state.last_thinning_reduction().elapsed_us());
  const bool is_recent =
      state.has_last_thinning_reduction() && age < Duration(store.get_spec()->settings().retention_us());
  return is_recent ? &state.last_thinning_reduction() : nullptr;
}

}  // namespace

void Thinner::keep_points_below(GroupDraft& draft, Gsn target) const {
  if (get_thinned_size_bytes(*draft.spec) == 0 || is_disk_short_) return;
  const OfferedPoints& offered = group_.copies.get_points();
  const Point trim_point{from_proto(draft.retention->trim_point()), to_wall_time(draft.retention->trim_time_us())};
  std::vector<KeptPoint> points = list_kept_points(*draft.retention);

  const std::vector<KeptPoint>& periodic_points = candidates_.get_periodic_points();
  std::map<Gsn, KeptPoint> passed;
  const auto add_candidate = [&](const KeptPoint& candidate) {
    const Gsn gsn = candidate.point.gsn;
    if (gsn < trim_point.gsn || gsn >= target || !offered.is_offered(gsn, candidate.excluded_hosts)) return;
    // A host that was lagging when the point was sampled may have covered it since.
    HostSet excluded_hosts = candidate.excluded_hosts;
    for (const std::string& host : candidate.excluded_hosts) {
      excluded_hosts.erase(host);
      if (!offered.is_offered(gsn, excluded_hosts)) excluded_hosts.insert(host);
    }
    // A point that was not sampled was offered no later than the next one that was.
    const auto following = std::ranges::lower_bound(periodic_points, gsn, {}, get_gsn);
    const std::optional<Duration> elapsed_time =
        following == periodic_points.end() ? group_.store.get_elapsed_time() : following->elapsed_time;
    passed.emplace(
        gsn,
        KeptPoint{candidate.point, std::move(excluded_hosts),
                  candidate.elapsed_time ? candidate.elapsed_time : elapsed_time, candidate.overwrite_bytes,
                  !offered.is_offered(get_next_gsn(gsn), candidate.excluded_hosts), candidate.continues_overwrite});
  };
  for (const KeptPoint& candidate : candidates_.list_points_before_overwrites()) add_candidate(candidate);
  for (const KeptPoint& candidate : list_overwrite_candidates(*draft.retention)) add_candidate(candidate);
  for (auto range = offered.find_range_at_or_after(trim_point.gsn); range && range->last.gsn < target;
       range = offered.find_range_at_or_after(get_next_gsn(range->last.gsn))) {
    if (range->has_last_label) add_candidate({range->last});
  }
  for (const KeptPoint& candidate : periodic_points) add_candidate(candidate);
  const std::map<Gsn, KeptPoint> bookmarked_points = list_bookmarked_points(group_.store);
  for (const auto& [gsn, candidate] : bookmarked_points) add_candidate(candidate);
  // These stand in for the candidates of an earlier coordinator.
  for (const pb::CoordinatorState::AgeSample& sample : draft.state->age_samples()) {
    add_candidate({.point = from_proto(sample.point()), .elapsed_time = Duration(sample.elapsed_us())});
  }
  if (points.empty() || passed.empty()) add_candidate({trim_point});
  if (passed.empty()) return;

  TIDEMARK_PROBE("coordinator_points_kept");
  for (auto& [gsn, candidate] : passed) points.push_back(std::move(candidate));
  mark_bookmarked_points(points, bookmarked_points);
  apply_schedule(points, Duration(draft.spec->settings().retention_us()));
  store_kept_points(draft.retention.edit_value(), points);
}

std::optional<Point> Thinner::find_expired_point(const std::vector<KeptPoint>& kept_points) const {
  const Duration elapsed_time = group_.store.get_elapsed_time();
  const Duration retention(group_.store.get_spec()->settings().retention_us());
  std::optional<Point> expired = coordinator::find_expired_point(*group_.store.get_state(), elapsed_time, retention);
  // The age samples of a longer retention are too far apart for the current one.
  const auto add_overdue_points = [&](const std::vector<KeptPoint>& points) {
    const auto has_age = [&](const KeptPoint& kept, Duration age) {
      return kept.elapsed_time && *kept.elapsed_time + age <= elapsed_time;
    };
    auto point = std::ranges::upper_bound(points, expired.value_or(Point{}).gsn, {}, get_gsn);
    if (point == points.end() || !has_age(*point, retention + get_age_sample_interval(retention))) return;
    for (; point != points.end() && has_age(*point, retention); ++point) expired = point->point;
  };
  add_overdue_points(kept_points);
  add_overdue_points(candidates_.get_periodic_points());
  return expired;
}

void Thinner::record_overwrites(GroupDraft& draft) const {
  const std::vector<KeptPoint> stored = list_overwrite_candidates(*draft.retention);
  std::vector<KeptPoint> points = merge_overwrite_candidates(stored, candidates_.list_points_before_overwrites(),
                                                             from_proto(draft.retention->trim_point()));
  std::erase_if(points, [&](const KeptPoint& kept) {
    return get_thinned_size_bytes(*draft.spec) == 0 ||
           !group_.copies.get_points().is_offered(kept.point.gsn, kept.excluded_hosts);
  });
  if (points != stored) store_overwrite_candidates(draft.retention.edit_value(), points);
}

void Thinner::drop_points(GroupDraft& draft) {
  if (group_.runtime.get_monotonic_time() < next_drop_time_) return;
  has_checked_points_ = true;
  std::vector<KeptPoint> points = list_kept_points(*draft.retention);
  const size_t previous_count = points.size();
  const std::optional<Point> expired = find_expired_point(points);
  const Duration expiry_time = group_.store.get_elapsed_time() - Duration(draft.spec->settings().retention_us());
  // The point before an overwrite was the current image until its elapsed_time.
  std::erase_if(points, [&](const KeptPoint& kept) {
    return expired && kept.point.gsn < expired->gsn && (kept.overwrite_bytes == 0 || kept.elapsed_time <= expiry_time);
  });
  if (get_thinned_size_bytes(*draft.spec) == 0) points.clear();
  is_disk_short_ = false;
  if (!points.empty()) reduce_to_available_space(draft, points);
  if (points.size() != previous_count) store_kept_points(draft.retention.edit_value(), points);
}

void Thinner::reduce_to_available_space(GroupDraft& draft, std::vector<KeptPoint>& points) {
  HistorySize size = measure_group_history(group_, points);
  uint64_t excess_bytes = size.total_bytes - std::min(size.total_bytes, get_thinned_size_bytes(*draft.spec));
  pb::CoordinatorState::ThinningReduction reduction;
  for (const std::string& appliance : group_.copies.get_appliances()) {
    const CopyMonitor::ApplianceReport* report = group_.copies.find_report(appliance);
    if (report == nullptr) continue;
    HistorySize local_size;
    for (const CopyReport& copy : report->reply.copies()) local_size.add_copy(copy.history(), points);
    const uint64_t missing_bytes = compute_missing_bytes(report->reply);
    if (missing_bytes == 0 || local_size.total_bytes == 0) continue;
    reduction.add_low_appliances(appliance);
    is_disk_short_ |= missing_bytes > local_size.total_bytes / kShortDiskDivisor;
    if (missing_bytes > excess_bytes) std::tie(size, excess_bytes) = std::pair(std::move(local_size), missing_bytes);
  }
  if (excess_bytes == 0) return;
  if (reduction.low_appliances().empty()) {
    TIDEMARK_PROBE("coordinator_kept_points_exceed_limit");
  } else {
    TIDEMARK_PROBE("coordinator_kept_points_exceed_disk");
  }
  mark_bookmarked_points(points, list_bookmarked_points(group_.store));
  drop_nearest_points(points, size.exclusive_bytes, excess_bytes, Duration(draft.spec->settings().retention_us()));
  reduction.set_time_us(to_microseconds(group_.runtime.get_wall_time()));
  reduction.set_elapsed_us(group_.store.get_elapsed_time().count());
  *draft.state.edit_value().mutable_last_thinning_reduction() = std::move(reduction);
}

void Thinner::finish_transaction() {
  if (!std::exchange(has_checked_points_, false)) return;
  const MonotonicTime now = group_.runtime.get_monotonic_time();
  next_drop_time_ = now + kDropInterval;
  const auto state = group_.store.get_state();
  const pb::CoordinatorState::ThinningReduction& reduction = state->last_thinning_reduction();
  if (std::exchange(reported_reduction_us_, reduction.elapsed_us()) == reduction.elapsed_us()) return;
  MonotonicTime& next_event_time = next_event_times_[!reduction.low_appliances().empty()];
  if (now < next_event_time) return;
  next_event_time = now + kEventInterval;
  group_.record_event("kept_points_dropped",
                      fmt::format("kept points are dropped ahead of their schedule because {}; point_count={} remain",
                                  describe_cause(reduction, *group_.store.get_spec()),
                                  list_kept_points(*group_.store.get_retention()).size()));
}

Json describe_thinned_history(const JournaledGroup& group, std::optional<uint64_t> required_journal_bytes) {
  const auto spec = group.store.get_spec();
  const auto state = group.store.get_state();
  const auto retention = group.store.get_retention();
  const std::vector<KeptPoint> all_points = list_kept_points(*retention);
  std::vector<KeptPoint> points = all_points;
  std::erase_if(points, [](const KeptPoint& kept) { return !kept.excluded_hosts.empty(); });
  const auto get_age_seconds = [now = group.runtime.get_wall_time()](WallTime time) {
    return to_seconds(std::max(now - time, Duration::zero()));
  };

  Json spacing = Json::array();
  for (const SpacingTier& tier :
       list_spacing_tiers(points, to_wall_time(retention->trim_time_us()), Duration(spec->settings().retention_us()))) {
    spacing.push_back({{"minimum_age_seconds", get_age_seconds(tier.newest_time)},
                       {"maximum_age_seconds", get_age_seconds(tier.oldest_time)},
                       {"point_count", tier.point_count},
                       {"maximum_spacing_seconds", to_seconds(tier.maximum_spacing)}});
  }
  double log_bytes = 1;
  double surviving_bytes = 1;
  for (const CopyReport* copy : list_primary_reports(group)) {
    log_bytes += copy->log_bytes();
    surviving_bytes += copy->log_bytes() * std::clamp(copy->history().surviving_fraction(), 0.0, 1.0);
  }
  const pb::CoordinatorState::ThinningReduction* reduction = find_recent_reduction(group.store, *state);
  return {
      {"bytes", measure_group_history(group, all_points).total_bytes},
      {"limit_bytes", get_thinned_size_bytes(*spec)},
      {"point_count", points.size()},
      {"oldest_point", points.empty() ? Json() : Json(format_gsn(points.front().point.gsn))},
      {"oldest_time", points.empty() ? Json() : Json(format_time(points.front().point.time))},
      {"window_seconds", points.empty() ? 0.0 : get_age_seconds(points.front().point.time)},
      {"one_second_spacing_bytes",
       required_journal_bytes ? Json(static_cast<uint64_t>(*required_journal_bytes * (surviving_bytes / log_bytes)))
                              : Json()},
      {"last_reduction_time", reduction == nullptr ? Json() : Json(format_time(to_wall_time(reduction->time_us())))},
      {"last_reduction_cause", reduction == nullptr ? Json() : Json(describe_cause(*reduction, *spec))},
      {"spacing", std::move(spacing)}};
}

uint64_t measure_kept_point_bytes(const JournaledGroup& group) {
  return measure_group_history(group, list_kept_points(*group.store.get_retention())).total_bytes;
}

bool is_thinning_accepted(const GroupStore& store) {
  const auto state = store.get_state();
  const pb::CoordinatorState::ThinningReduction* reduction = find_recent_reduction(store, *state);
  return store.get_spec()->settings().thinned_size_bytes() != 0 &&
         (reduction == nullptr || reduction->low_appliances().empty()) &&
         !list_kept_points(*store.get_retention()).empty();
}

std::string summarize_thinned_history(const GroupStore& store) {
  const auto state = store.get_state();
  const std::vector<KeptPoint> points = list_kept_points(*store.get_retention());
  const pb::CoordinatorState::ThinningReduction* reduction = find_recent_reduction(store, *state);
  if (points.empty() && reduction == nullptr) return "";
  std::string summary = points.empty() ? "no older point is kept"
                                       : fmt::format("older history is thinned to {} points since {}", points.size(),
                                                     format_time(points.front().point.time));
  if (reduction != nullptr) {
    summary += fmt::format(", fewer than scheduled (at {}: {})", format_time(to_wall_time(reduction->time_us())),
                           describe_cause(*reduction, *store.get_spec()));
  }
  return summary;
}

}  // namespace tidemark::coordinator
