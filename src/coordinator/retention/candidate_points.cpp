#include "coordinator/retention/candidate_points.h"

#include <algorithm>
#include <ranges>

#include "coordinator/points/point_resolver.h"

namespace tidemark::coordinator {
namespace {

// Beyond this many candidates, their spacing doubles.
constexpr size_t kMaximumCandidateCount = 4096;
// A host whose coverage is this far behind the newest label is left out of new candidates.
constexpr Duration kSilentHostLag = 5s;
// The same while the log after its coverage exceeds this fraction of journal_size, and could soon be trimmed.
constexpr Duration kSilentHostLagBeforeTrim = 1s;
constexpr uint64_t kUncoveredLogDivisor = 2;
constexpr int kRecentRetentionDivisor = 16;
constexpr Duration kLabelRetryDelay = 1s;

Gsn get_gsn(const KeptPoint& kept) { return kept.point.gsn; }

bool is_slowest_host_silent(const JournaledGroup& group, Point latest, Point newest_label) {
  const Duration lag = newest_label.time - latest.time;
  if (lag >= kSilentHostLag) return true;
  if (lag < kSilentHostLagBeforeTrim) return false;
  const JournalFootprint footprint = group.copies.get_footprint();
  uint64_t uncovered_bytes = footprint.retained_bytes;
  for (const LogSegment& segment : footprint.segments) {
    if (segment.last_gsn <= latest.gsn) uncovered_bytes -= std::min(uncovered_bytes, segment.bytes);
  }
  return uncovered_bytes > group.store.get_spec()->settings().journal_size_bytes() / kUncoveredLogDivisor;
}

}  // namespace

CandidatePoints::CandidatePoints(JournaledGroup& group) : group_(group) { tasks_.spawn(fill_backlogs()); }

std::optional<KeptPoint> CandidatePoints::find_newest_candidate() const {
  const OfferedPoints& points = group_.copies.get_points();
  const std::optional<Point> newest_label = points.find_newest_label();
  if (!newest_label) return std::nullopt;
  const auto is_candidate = [this](Point point) {
    return (points_.empty() || point.gsn > points_.back().point.gsn) &&
           point.gsn >= from_proto(group_.store.get_retention()->trim_point());
  };
  const auto is_stopped_by_silent_host = [&](const HostSet& excluded_hosts) {
    const std::optional<Point> latest = points.find_latest_point(excluded_hosts);
    return latest && !is_candidate(*latest) && is_slowest_host_silent(group_, *latest, *newest_label);
  };
  HostSet excluded_hosts;
  // The other hosts' history remains useful while some hosts stop the group's points.
  if (is_stopped_by_silent_host(excluded_hosts)) {
    const std::vector<std::string> hosts = points.list_hosts_by_coverage();
    const auto counts = std::views::iota(ptrdiff_t{0}, std::ssize(hosts));
    const auto sufficient_count = std::ranges::partition_point(counts, [&](ptrdiff_t count) {
      return is_stopped_by_silent_host(HostSet(hosts.begin(), hosts.begin() + count));
    });
    excluded_hosts.insert(hosts.begin(), hosts.begin() + static_cast<ptrdiff_t>(sufficient_count - counts.begin()));
  }
  const std::optional<Point> latest = points.find_latest_point(excluded_hosts);
  if (!latest || !is_candidate(*latest)) return std::nullopt;
  return KeptPoint{*latest, std::move(excluded_hosts), group_.store.get_elapsed_time()};
}

void CandidatePoints::sample_point() {
  const Gsn trim_gsn = from_proto(group_.store.get_retention()->trim_point());
  if (std::optional<KeptPoint> newest = find_newest_candidate()) {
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
  sample_overwrites(trim_gsn);
  points_.erase(points_.begin(), std::ranges::lower_bound(points_, trim_gsn, {}, get_gsn));
  if (points_.size() > kMaximumCandidateCount) {
    spacing_ *= 2;
    apply_uniform_spacing(points_, spacing_);
  } else if (points_.size() < kMaximumCandidateCount / 4) {
    spacing_ = std::max<Duration>(spacing_ / 2, 1s);
  }
}

void CandidatePoints::sample_overwrites(Gsn trim_gsn) {
  const Point earliest = find_earliest_recent_point();
  if (!points_.empty() && points_.back().excluded_hosts.empty()) {
    partial_overwrites_.reset();
  } else if (!points_.empty()) {
    if (!partial_overwrites_) partial_overwrites_.emplace(overwrites_);
    partial_overwrites_->add_sample(points_.back(), earliest);
    partial_overwrites_->forget_points_below(trim_gsn);
  }
  const std::optional<Point> latest = group_.copies.get_points().find_latest_point();
  if (latest && latest->gsn >= trim_gsn && (!complete_point_ || latest->gsn > complete_point_->point.gsn))
    complete_point_ = KeptPoint{*latest, {}, group_.store.get_elapsed_time()};
  if (complete_point_) overwrites_.add_sample(*complete_point_, earliest);
  overwrites_.forget_points_below(trim_gsn);
}

std::vector<KeptPoint> CandidatePoints::list_points_before_overwrites() const {
  if (!partial_overwrites_) return overwrites_.list_points();
  return merge_overwrite_candidates(overwrites_.list_points(), partial_overwrites_->list_points(), {});
}

void CandidatePoints::confirm_overwrites_below(Gsn target) {
  overwrites_.confirm_overwrites_below(target);
  if (partial_overwrites_) partial_overwrites_->confirm_overwrites_below(target);
}

bool CandidatePoints::is_searching_below(Gsn target) const {
  return overwrites_.is_replaying_below(target) ||
         (partial_overwrites_ && partial_overwrites_->is_replaying_below(target));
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
    CO_ASSIGN_OR_RETURN(
        std::vector<Point> labels,
        co_await find_labels(group_.appliance, request, offered.list_streams_at(cursor.gsn, excluded_hosts)));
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
