#include "coordinator/retention/candidate_points.h"

#include <algorithm>

#include "coordinator/points/point_resolver.h"

namespace tidemark::coordinator {
namespace {

// Beyond this many candidates, their spacing doubles.
constexpr size_t kMaximumCandidateCount = 4096;
// A host whose coverage is this far behind the newest label is left out of new candidates.
constexpr Duration kSilentHostLag = 5s;
constexpr Duration kMinimumBacklogDuration = 400ms;
constexpr Duration kMaximumStallDuration = 1500ms;
constexpr int kRecentRetentionDivisor = 16;
constexpr Duration kLabelRetryDelay = 1s;

// Whether the overwrite detector would miss the rate of the writes between two consecutive points. A brief stall does
// not count, because listing its writes would burden a site that is already overloaded.
bool is_backlog(const KeptPoint& previous, const KeptPoint& next) {
  const Duration distance = next.point.time - previous.point.time;
  const Duration interval = next.elapsed_time.value_or(Duration()) - previous.elapsed_time.value_or(Duration());
  return distance > std::clamp<Duration>(2 * interval, kMinimumBacklogDuration, kMaximumStallDuration);
}

Gsn get_gsn(const KeptPoint& kept) { return kept.point.gsn; }

}  // namespace

CandidatePoints::CandidatePoints(GroupContext& group) : group_(group) { tasks_.spawn(fill_backlogs()); }

std::optional<KeptPoint> CandidatePoints::find_newest_candidate() const {
  const OfferedPoints& points = group_.copies.get_points();
  const std::optional<Point> newest_label = points.find_newest_label();
  if (!newest_label) return std::nullopt;
  HostSet excluded_hosts;
  // The other hosts' history remains useful while some hosts stop the group's points.
  while (const std::optional<Point> latest = points.find_latest_point(excluded_hosts)) {
    const bool is_new = points_.empty() || latest->gsn > points_.back().point.gsn;
    if (is_new && latest->gsn >= from_proto(group_.store.get_retention()->trim_point())) {
      return KeptPoint{*latest, std::move(excluded_hosts), group_.store.get_elapsed_time()};
    }
    if (newest_label->time - latest->time < kSilentHostLag) break;
    const std::optional<std::string> slowest_host = points.find_slowest_host(excluded_hosts);
    if (!slowest_host) break;
    excluded_hosts.insert(*slowest_host);
  }
  return std::nullopt;
}

void CandidatePoints::sample_point() {
  const Gsn trim_gsn = from_proto(group_.store.get_retention()->trim_point());
  std::optional<Point> backlog_start;
  if (std::optional<KeptPoint> newest = find_newest_candidate()) {
    if (!points_.empty() && is_backlog(points_.back(), *newest)) backlog_start = points_.back().point;
    const auto get_interval = [&](const KeptPoint& kept) { return kept.point.time.time_since_epoch() / spacing_; };
    if (!points_.empty() && get_interval(*newest) > get_interval(points_.back()) + 1) {
      backlogs_.push_back({points_.back().point, *newest});
      backlog_added_.notify_all();
    } else if (!points_.empty() && get_interval(points_.back()) == get_interval(*newest) &&
               points_.back().excluded_hosts == newest->excluded_hosts) {
      points_.pop_back();
    }
    points_.push_back(*std::move(newest));
  }
  if (!points_.empty()) overwrites_.add_sample(points_.back(), find_earliest_recent_point(), backlog_start);
  overwrites_.forget_points_below(trim_gsn);
  points_.erase(points_.begin(), std::ranges::lower_bound(points_, trim_gsn, {}, get_gsn));
  if (points_.size() > kMaximumCandidateCount) {
    spacing_ *= 2;
    apply_uniform_spacing(points_, spacing_);
  } else if (points_.size() < kMaximumCandidateCount / 4) {
    spacing_ = std::max<Duration>(spacing_ / 2, 1s);
  }
}

// A protected point that was much older than its overwrite could be trimmed by age before it.
Point CandidatePoints::find_earliest_recent_point() const {
  const Duration retention(group_.store.get_spec()->settings().retention_us());
  const Duration start_time = group_.store.get_elapsed_time() - retention / kRecentRetentionDivisor;
  const auto recent =
      std::ranges::partition_point(points_, [&](const KeptPoint& kept) { return kept.elapsed_time < start_time; });
  return recent == points_.begin() ? Point{} : std::prev(recent)->point;
}

Task<> CandidatePoints::fill_backlogs() {
  while (true) {
    while (backlogs_.empty()) co_await backlog_added_.wait();
    if (co_await fill_backlog(backlogs_.front())) {
      backlogs_.pop_front();
    } else {
      co_await sleep_for(group_.runtime, kLabelRetryDelay);
    }
  }
}

Task<Status> CandidatePoints::fill_backlog(Backlog backlog) {
  const HostSet& excluded_hosts = backlog.before.excluded_hosts;
  for (Point cursor = backlog.after;;) {
    const OfferedPoints& offered = group_.copies.get_points();
    const std::optional<OfferedRange> range = offered.find_range_at_or_after(cursor.gsn, excluded_hosts);
    if (range && range->first.gsn > cursor.gsn) cursor = range->first;
    if (!range || cursor.gsn >= get_gsn(backlog.before)) co_return Status();
    const WallTime interval_end((cursor.time.time_since_epoch() / spacing_ + 1) * spacing_ - 1us);
    pb::FindLabel request;
    request.set_time_us(to_microseconds(interval_end));
    CO_ASSIGN_OR_RETURN(std::vector<Point> labels,
                        co_await find_labels(group_, request, offered.list_streams_at(cursor.gsn, excluded_hosts)));
    labels.push_back(backlog.before.point);
    std::ranges::sort(labels, {}, &Point::gsn);
    const auto following = std::ranges::find_if(labels, [&](const Point& label) { return label.time > interval_end; });
    // After a backward step of the clock, the search ends at an earlier label.
    if (following == labels.end() || following->gsn <= cursor.gsn) co_return Status();
    if (following != labels.begin() && std::prev(following)->gsn >= cursor.gsn) {
      const KeptPoint found{*std::prev(following), excluded_hosts, backlog.before.elapsed_time};
      const auto position = std::ranges::lower_bound(points_, get_gsn(found), {}, get_gsn);
      if (position != points_.end() && get_gsn(*position) != get_gsn(found)) points_.insert(position, found);
      TIDEMARK_PROBE("coordinator_backlog_candidate_found");
    }
    cursor = *following;
  }
}

}  // namespace tidemark::coordinator
