#include "coordinator/points/offered_points.h"

#include <algorithm>
#include <functional>
#include <iterator>
#include <ranges>

#include "base/check.h"
#include "base/scope_exit.h"
#include "control/copy_restarts.h"
#include "coordinator/points/gap_reasons.h"
#include "coordinator/points/pins.h"
#include "protocol/group_spec.h"
#include "protocol/stream_summary.h"

namespace tidemark::coordinator {
namespace {

Gsn get_first_gsn(const OfferedRange& range) { return range.first.gsn; }
Gsn get_last_gsn(const OfferedRange& range) { return range.last.gsn; }

// Accumulates the intersection of ranges that share a GSN.
class Intersection {
 public:
  void add_range(const OfferedRange& range) {
    if (!result_) result_ = range;
    if (range.first.gsn > result_->first.gsn) result_->first = range.first;
    if (range.last.gsn < result_->last.gsn) result_->last = range.last;
    has_one_term_id_ = has_one_term_id_ && range.term_id == result_->term_id;
  }

  const OfferedRange& get_range() const { return *result_; }
  // False if two sequencers have used the same term, whose GSNs then order nothing.
  bool has_one_term_id() const { return has_one_term_id_; }

 private:
  std::optional<OfferedRange> result_;
  bool has_one_term_id_ = true;
};

}  // namespace

void OfferedPoints::Stream::truncate(Point kept) {
  if (!summary) return;
  has_restarted = true;
  summary->clear_position();  // A fence may be lost too.
  *summary->mutable_highest_gsn() = to_proto(std::min(from_proto(summary->highest_gsn()), kept.gsn));
  std::erase_if(ranges, [&](const CoveredRange& range) { return range.first.gsn > kept.gsn; });
  if (ranges.empty() || ranges.back().last.gsn <= kept.gsn) return;
  ranges.back().last = {kept.gsn, kept.time == WallTime() ? ranges.back().last.time : kept.time};
  index_last_labels();
}

void OfferedPoints::Stream::index_last_labels() {
  CoveredRange& range = ranges.back();
  range.maximum_time = ranges.size() == 1 ? range.first.time : ranges[ranges.size() - 2].maximum_time;
  for (const WallTime time : {range.first.time, range.last.time}) {
    range.maximum_time = std::max(range.maximum_time, time);
    largest_regression = std::max(largest_regression, range.maximum_time - time);
  }
}

const OfferedPoints::CoveredRange* OfferedPoints::Stream::find_range_at_or_after(Gsn gsn) const {
  const auto is_result = [&](size_t index) {
    return index < ranges.size() && ranges[index].last.gsn >= gsn && (index == 0 || ranges[index - 1].last.gsn < gsn);
  };
  if (!is_result(search_index)) ++search_index;
  if (!is_result(search_index)) search_index = std::ranges::lower_bound(ranges, gsn, {}, get_last_gsn) - ranges.begin();
  return search_index < ranges.size() ? &ranges[search_index] : nullptr;
}

void OfferedPoints::set_streams(const pb::GroupSpec& spec, const pb::CoordinatorState& state) {
  std::map<StreamId, Stream> previous_streams = std::exchange(streams_, {});
  for (const pb::StreamSpec& stream : spec.streams()) {
    const auto history = state.history_ids().find(stream.id());
    const uint64_t history_id = history == state.history_ids().end() ? 0 : history->second;
    const auto previous = previous_streams.find(stream.id());
    if (previous != previous_streams.end() && previous->second.history_id == history_id) {
      previous->second.host = stream.host();  // `failback --host` changes it.
      streams_.insert(previous_streams.extract(previous));
    } else {
      streams_[stream.id()] = {.id = stream.id(), .host = stream.host(), .history_id = history_id};
    }
  }
  build_intervals(spec, state);
}

void OfferedPoints::build_intervals(const pb::GroupSpec& spec, const pb::CoordinatorState& state) {
  std::set<Gsn> last_gsns{kMaximumGsn};
  std::map<Gsn, WallTime> labels;
  unlabelled_boundaries_.clear();
  const auto add_boundary = [&](Gsn gsn, bool has_label, int64_t time_us) {
    last_gsns.insert(gsn);
    if (has_label) {
      labels.emplace(gsn, to_wall_time(time_us));
    } else if (!gsn.is_zero()) {
      unlabelled_boundaries_.insert(gsn);
    }
  };
  for (const pb::StreamSpec& stream : spec.streams()) {
    add_boundary(from_proto(stream.required_after()), stream.has_required_after_time_us(),
                 stream.required_after_time_us());
    if (is_active(stream)) continue;
    add_boundary(from_proto(stream.retired_after()), stream.has_retired_after_time_us(),
                 stream.retired_after_time_us());
  }
  std::set<std::pair<uint32_t, StreamId>> exclusions;
  for (const pb::CoordinatorState::Exclusion& exclusion : state.exclusions()) {
    last_gsns.insert({get_generation_base(exclusion.generation()), 0});
    last_gsns.insert({get_generation_base(exclusion.generation() + 1), 0});
    for (const StreamId stream_id : exclusion.stream_ids()) exclusions.emplace(exclusion.generation(), stream_id);
  }
  intervals_.clear();
  for (const Gsn last : last_gsns) {
    Interval interval{.first = intervals_.empty() ? Gsn{} : get_next_gsn(intervals_.back().last), .last = last};
    if (!intervals_.empty()) interval.preceding_time = intervals_.back().last_time;
    if (const auto label = labels.find(last); label != labels.end()) interval.last_time = label->second;
    for (const pb::StreamSpec& stream : spec.streams()) {
      if (is_required_at(stream, interval.first) &&
          !exclusions.contains({get_generation(interval.first.term), stream.id()})) {
        interval.streams.push_back(&streams_.at(stream.id()));
      }
    }
    intervals_.push_back(std::move(interval));
  }
}

void OfferedPoints::set_retention(const pb::Retention& retention) {
  trim_point_ = {from_proto(retention.trim_point()), to_wall_time(retention.trim_time_us())};
  pins_.clear();
  oldest_kept_gsn_ = kMaximumGsn;
  gap_flags_.clear();
  for (const pb::Retention::Pin& pin : retention.pins()) {
    const Point point{from_proto(pin.cut().point()), to_wall_time(pin.time_us())};
    if (is_kept_pin(pin)) oldest_kept_gsn_ = std::min(oldest_kept_gsn_, point.gsn);
    if (is_kept_pin(pin)) gap_flags_[point.gsn] = pin.precedes_gap();
    if (pin.cut().overrides().empty() && point.gsn < trim_point_.gsn) {
      pins_.emplace(point.gsn, PinnedPoint{point, to_host_set(pin.excluded_hosts())});
    }
  }
  // A later point's label is a closer bound than a time that may be far too late.
  WallTime following_time = trim_point_.time;
  for (auto& [gsn, pin] : pins_ | std::views::reverse) {
    if (is_at_unlabelled_boundary(gsn)) pin.point.time = std::min(pin.point.time, following_time);
    following_time = pin.point.time;
  }
  for (auto& [stream_id, stream] : streams_) {
    const pb::Retention::Adoption& adoption = get_adoption(retention, stream_id);
    if (std::exchange(stream.restart_view, adoption.restart_view()) != adoption.restart_view()) {
      stream.truncate({from_proto(adoption.kept_gsn()), to_wall_time(adoption.kept_time_us())});
      forget_known_gaps();
    }
    if (stream.ranges.empty()) continue;
    const auto first_retained = std::ranges::lower_bound(stream.ranges.begin(), std::prev(stream.ranges.end()),
                                                         trim_point_.gsn, {}, get_last_gsn);
    stream.ranges.erase(stream.ranges.begin(), first_retained);
  }
}

void OfferedPoints::apply_summary(StreamId stream_id, const pb::StreamSummary& summary) {
  const auto entry = streams_.find(stream_id);
  if (entry == streams_.end()) return;
  Stream& stream = entry->second;
  if (std::exchange(stream.has_restarted, false)) {
    stream.ranges.clear();
    forget_known_gaps();
  } else if (stream.summary && from_proto(summary.position()) <= from_proto(stream.summary->position())) {
    return;
  }
  if (stream.summary && stream.summary->withdrawn_size() != summary.withdrawn_size()) {
    std::erase_if(stream.ranges, [&](const CoveredRange& range) { return is_withdrawn(summary, range.last.gsn); });
    forget_known_gaps();
  }
  for (const pb::CoverageRange& range : summary.ranges()) {
    if (is_withdrawn(summary, from_proto(range.last().gsn()))) continue;
    const CoveredRange covered{{from_proto(range.first()), from_proto(range.last()), range.term_id()},
                               range.preceding_gap_reason()};
    if (stream.ranges.empty() || covered.first.gsn > stream.ranges.back().last.gsn) {
      stream.ranges.push_back(covered);
      stream.last_start_gsns[covered.preceding_gap_reason] = covered.first.gsn;
    } else if (covered.last.gsn > stream.ranges.back().last.gsn) {
      stream.ranges.back().last = covered.last;
    }
    stream.index_last_labels();
  }
  stream.summary = summary;
  stream.summary->clear_ranges();
}

const pb::StreamSummary* OfferedPoints::find_summary(StreamId stream_id) const {
  const auto entry = streams_.find(stream_id);
  return entry == streams_.end() || !entry->second.summary ? nullptr : &*entry->second.summary;
}

Gsn OfferedPoints::get_last_covered_gsn(StreamId stream_id) const {
  const auto entry = streams_.find(stream_id);
  if (entry == streams_.end() || entry->second.ranges.empty() || entry->second.has_restarted) return {};
  return entry->second.ranges.back().last.gsn;
}

std::vector<std::string> OfferedPoints::list_hosts_by_coverage() const {
  StreamList streams = intervals_.back().streams;
  std::ranges::sort(streams, {},
                    [this](const Stream* stream) { return std::pair(get_last_covered_gsn(stream->id), stream->id); });
  std::set<std::string_view> listed_hosts;
  std::vector<std::string> hosts;
  for (const Stream* stream : streams) {
    if (listed_hosts.insert(stream->host).second) hosts.push_back(stream->host);
  }
  return hosts;
}

std::optional<Point> OfferedPoints::find_lowest_coverage() const {
  std::optional<Point> lowest;
  for (const Stream* stream : intervals_.back().streams) {
    if (stream->ranges.empty() || stream->has_restarted) return std::nullopt;
    if (!lowest || stream->ranges.back().last.gsn < lowest->gsn) lowest = stream->ranges.back().last;
  }
  return lowest;
}

std::optional<Point> OfferedPoints::find_newest_label() const {
  Point newest;
  for (const auto& [stream_id, stream] : streams_) {
    if (!stream.summary) continue;
    newest = std::ranges::max(newest, from_proto(stream.summary->last_write()), {}, &Point::gsn);
    if (!stream.ranges.empty()) newest = std::ranges::max(newest, stream.ranges.back().last, {}, &Point::gsn);
  }
  return newest.gsn.is_zero() ? std::nullopt : std::optional(newest);
}

std::vector<StreamId> OfferedPoints::list_unknown_streams(const HostSet& excluded_hosts) const {
  std::set<StreamId> stream_ids;
  for (const Interval& interval : intervals_) {
    if (interval.last < trim_point_.gsn) continue;
    for (const Stream* stream : interval.streams) {
      if (!stream->summary && !excluded_hosts.contains(stream->host)) stream_ids.insert(stream->id);
    }
  }
  return {stream_ids.begin(), stream_ids.end()};
}

void OfferedPoints::forget_known_gaps() {
  for (const Interval& interval : intervals_) interval.known_gap = {};
}

const OfferedPoints::Interval& OfferedPoints::get_interval(Gsn gsn) const {
  return *std::ranges::lower_bound(intervals_, gsn, {}, &Interval::last);
}

OfferedPoints::StreamList OfferedPoints::select_streams(const Interval& interval, const HostSet& excluded_hosts) {
  StreamList streams = interval.streams;
  std::erase_if(streams, [&](const Stream* stream) { return excluded_hosts.contains(stream->host); });
  return streams;
}

std::vector<StreamId> OfferedPoints::list_streams_at(Gsn point, const HostSet& excluded_hosts) const {
  std::vector<StreamId> stream_ids;
  for (const Stream* stream : select_streams(get_interval(point), excluded_hosts)) stream_ids.push_back(stream->id);
  return stream_ids;
}

bool OfferedPoints::has_stream_at(Gsn point, StreamId stream_id) const {
  return std::ranges::count(get_interval(point).streams, stream_id, &Stream::id) > 0;
}

OfferedRange OfferedPoints::clip_range(OfferedRange range, const Interval& interval) const {
  if (range.first.gsn < interval.first) {
    range.first = {interval.first, interval.preceding_time.value_or(range.first.time)};
    range.has_first_label = false;
  }
  if (range.first.gsn <= trim_point_.gsn && (range.first.gsn != trim_point_.gsn || !range.has_first_label)) {
    range.first = trim_point_;
    range.has_first_label = true;
  }
  if (range.last.gsn > interval.last) {
    range.last = {interval.last, interval.last_time.value_or(range.last.time)};
    range.has_last_label = interval.last_time.has_value();
  }
  return range;
}

std::optional<OfferedRange> OfferedPoints::search_backward(const Interval& interval, Gsn start,
                                                           const StreamList& streams) const {
  const Gsn lowest = std::max(interval.first, trim_point_.gsn);
  const bool has_all_streams = streams.size() == interval.streams.size();
  Gsn candidate = std::min(start, interval.last);
  // Without a recent common point, each report would repeat the search through all ranges since the last one.
  const ScopeExit remember_gap([&, gap_end = candidate]() mutable {
    if (!has_all_streams) return;
    for (const Stream* stream : streams)
      gap_end = std::min(gap_end, stream->ranges.empty() ? Gsn() : stream->ranges.back().last.gsn);
    if (candidate < gap_end && gap_end >= interval.known_gap.second) interval.known_gap = {candidate, gap_end};
  });
  while (!streams.empty() && candidate >= lowest) {
    if (has_all_streams && candidate > interval.known_gap.first && candidate <= interval.known_gap.second) {
      candidate = interval.known_gap.first;
      continue;
    }
    ++search_step_count_;
    Intersection intersection;
    for (const Stream* stream : streams) {
      const auto following = std::ranges::upper_bound(stream->ranges, candidate, {}, get_first_gsn);
      if (following == stream->ranges.begin()) return std::nullopt;
      intersection.add_range(*std::prev(following));
    }
    const OfferedRange& range = intersection.get_range();
    if (range.last.gsn < candidate) {
      candidate = range.last.gsn;
    } else if (intersection.has_one_term_id()) {
      return clip_range(range, interval);
    } else {
      candidate = get_previous_gsn(range.first.gsn);
    }
  }
  return std::nullopt;
}

std::optional<OfferedRange> OfferedPoints::search_forward(const Interval& interval, Gsn start,
                                                          const StreamList& streams) const {
  for (Gsn candidate = std::max({start, interval.first, trim_point_.gsn});
       !streams.empty() && candidate <= interval.last;) {
    Intersection intersection;
    for (const Stream* stream : streams) {
      const CoveredRange* covering = stream->find_range_at_or_after(candidate);
      if (covering == nullptr) return std::nullopt;
      intersection.add_range(*covering);
    }
    const OfferedRange& range = intersection.get_range();
    if (range.first.gsn > candidate) {
      candidate = range.first.gsn;
    } else if (intersection.has_one_term_id()) {
      return clip_range(range, interval);
    } else {
      candidate = get_next_gsn(range.last.gsn);
    }
  }
  return std::nullopt;
}

std::map<std::string_view, OfferedPoints::StreamList> OfferedPoints::group_streams_by_host(const Interval& interval) {
  std::map<std::string_view, StreamList> streams_by_host;
  for (const Stream* stream : interval.streams) streams_by_host[stream->host].push_back(stream);
  return streams_by_host;
}

bool OfferedPoints::is_stream_in_pin(const PinnedPoint& pin, const Stream* stream) {
  return !pin.excluded_hosts.contains(stream->host) &&
         !(stream->summary && is_withdrawn(*stream->summary, pin.point.gsn));
}

bool OfferedPoints::is_pin_offered(const PinnedPoint& pin, const HostSet& excluded_hosts) const {
  bool has_stream = false;
  for (const Stream* stream : get_interval(pin.point.gsn).streams) {
    if (excluded_hosts.contains(stream->host)) continue;
    if (!is_stream_in_pin(pin, stream)) return false;
    has_stream = true;
  }
  return has_stream;
}

std::optional<OfferedRange> OfferedPoints::find_range_at_or_before(Gsn gsn, const HostSet& excluded_hosts) const {
  for (auto interval = intervals_.rbegin(); interval != intervals_.rend(); ++interval) {
    if (interval->first > gsn) continue;
    if (auto range = search_backward(*interval, gsn, select_streams(*interval, excluded_hosts))) return range;
  }
  for (auto pin = std::make_reverse_iterator(pins_.upper_bound(gsn)); pin != pins_.rend(); ++pin) {
    if (is_pin_offered(pin->second, excluded_hosts)) return OfferedRange{pin->second.point, pin->second.point};
  }
  return std::nullopt;
}

std::optional<OfferedRange> OfferedPoints::find_range_at_or_after(Gsn gsn, const HostSet& excluded_hosts) const {
  for (auto pin = pins_.lower_bound(gsn); pin != pins_.end(); ++pin) {
    if (is_pin_offered(pin->second, excluded_hosts)) return OfferedRange{pin->second.point, pin->second.point};
  }
  for (const Interval& interval : intervals_) {
    if (interval.last < gsn) continue;
    if (auto range = search_forward(interval, gsn, select_streams(interval, excluded_hosts))) return range;
  }
  return std::nullopt;
}

std::optional<Point> OfferedPoints::find_latest_point(const HostSet& excluded_hosts, Gsn last_gsn) const {
  const std::optional<OfferedRange> range = find_range_at_or_before(last_gsn, excluded_hosts);
  return range ? std::optional(range->last) : std::nullopt;
}

bool OfferedPoints::is_offered(Gsn gsn, const HostSet& excluded_hosts) const {
  const std::optional<OfferedRange> range = find_range_at_or_before(gsn, excluded_hosts);
  return range && range->contains(gsn);
}

HostSet OfferedPoints::list_uncovering_hosts(Gsn gsn) const {
  const Interval& interval = get_interval(gsn);
  const auto pins = pins_.equal_range(gsn);
  HostSet hosts;
  for (const auto& entry : group_streams_by_host(interval)) {
    const std::optional<OfferedRange> range = search_backward(interval, gsn, entry.second);
    const auto has_streams = [&](const auto& pin) {
      return std::ranges::all_of(entry.second, std::bind_front(is_stream_in_pin, std::cref(pin.second)));
    };
    if (!(range && range->contains(gsn)) && std::none_of(pins.first, pins.second, has_streams))
      hosts.emplace(entry.first);
  }
  return hosts;
}

std::map<std::string, Point> OfferedPoints::list_untrimmed_host_points(Gsn last_gsn) const {
  std::map<std::string, Point> points;
  for (const Interval& interval : intervals_ | std::views::reverse) {
    if (interval.last < trim_point_.gsn) break;
    if (interval.first > last_gsn) continue;
    for (const auto& [host, streams] : group_streams_by_host(interval)) {
      if (const auto range = search_backward(interval, last_gsn, streams)) points.emplace(host, range->last);
    }
  }
  return points;
}

std::map<std::string, Point> OfferedPoints::list_latest_host_points(Gsn last_gsn) const {
  std::map<std::string, Point> points = list_untrimmed_host_points(last_gsn);
  const Interval* interval = nullptr;
  std::map<std::string_view, StreamList> remaining_streams;  // Of the hosts in `interval` that have no point yet.
  for (auto entry = std::make_reverse_iterator(pins_.upper_bound(last_gsn)); entry != pins_.rend(); ++entry) {
    const PinnedPoint& pin = entry->second;
    if (interval != &get_interval(pin.point.gsn)) {
      interval = &get_interval(pin.point.gsn);
      remaining_streams = group_streams_by_host(*interval);
      std::erase_if(remaining_streams, [&](const auto& host) { return points.contains(std::string(host.first)); });
    }
    std::erase_if(remaining_streams, [&](const auto& host) {
      return std::ranges::all_of(host.second, std::bind_front(is_stream_in_pin, std::cref(pin))) &&
             points.emplace(host.first, pin.point).second;
    });
  }
  return points;
}

std::optional<Point> OfferedPoints::find_latest_stream_point(StreamId stream_id, Gsn last_gsn) const {
  const auto entry = streams_.find(stream_id);
  if (entry == streams_.end()) return std::nullopt;
  HostSet other_hosts;
  for (const Interval& interval : intervals_ | std::views::reverse) {
    if (interval.first > last_gsn || !has_stream_at(interval.first, stream_id)) continue;
    for (const Stream* stream : interval.streams) {
      if (stream->host != entry->second.host) other_hosts.insert(stream->host);
    }
    const std::optional<Point> point = find_latest_point(other_hosts, std::min(last_gsn, interval.last));
    if (point && point->gsn >= interval.first) return point;
  }
  return std::nullopt;
}

std::optional<Point> OfferedPoints::find_last_common_point() const {
  const Interval& interval = intervals_.back();
  Intersection intersection;
  for (const Stream* stream : interval.streams) {
    if (stream->ranges.empty()) return std::nullopt;
    intersection.add_range(stream->ranges.back());
  }
  if (interval.streams.empty() || !intersection.has_one_term_id()) return std::nullopt;
  const OfferedRange& range = intersection.get_range();
  return range.last.gsn >= std::max(range.first.gsn, interval.first) ? std::optional(range.last) : std::nullopt;
}

bool OfferedPoints::has_restarted_stream() const {
  return std::ranges::any_of(streams_, [](const auto& entry) { return entry.second.has_restarted; });
}

bool OfferedPoints::is_at_unlabelled_boundary(Gsn gsn) const {
  return unlabelled_boundaries_.contains(gsn) ||
         (!gsn.is_zero() && unlabelled_boundaries_.contains(get_previous_gsn(gsn)));
}

std::vector<OfferedRange> OfferedPoints::list_ranges(const HostSet& excluded_hosts) const {
  return list_ranges_between({}, kMaximumGsn, excluded_hosts);
}

std::vector<OfferedRange> OfferedPoints::list_ranges_near(WallTime time, const HostSet& excluded_hosts) const {
  Gsn first_late_gsn = kMaximumGsn;  // No label before it exceeds `time`.
  Gsn last_early_gsn;                // Every label after it does.
  for (const auto& [stream_id, stream] : streams_) {
    const std::vector<CoveredRange>& ranges = stream.ranges;
    auto late = std::ranges::upper_bound(ranges, time, {}, &CoveredRange::maximum_time);
    if (late != ranges.end())
      first_late_gsn = std::min(first_late_gsn, late->first.time > time ? late->first.gsn : late->last.gsn);
    late = std::ranges::upper_bound(ranges, time + stream.largest_regression, {}, &CoveredRange::maximum_time);
    if (late != ranges.begin()) last_early_gsn = std::max(last_early_gsn, std::prev(late)->last.gsn);
    if (late != ranges.end() && late->first.time <= time) last_early_gsn = std::max(last_early_gsn, late->first.gsn);
  }
  const auto [first, last] = std::minmax(first_late_gsn, last_early_gsn);
  return list_ranges_between(first, last, excluded_hosts);
}

std::vector<OfferedRange> OfferedPoints::list_ranges_between(Gsn first, Gsn last, const HostSet& excluded_hosts) const {
  std::vector<OfferedRange> ranges;
  Gsn start;
  while (const std::optional<OfferedRange> range = find_range_at_or_after(start, excluded_hosts)) {
    const bool continues_previous =
        !ranges.empty() && range->first.gsn == start && start > trim_point_.gsn && get_interval(start).first == start;
    if (continues_previous) {
      ranges.back().last = range->last;
      ranges.back().has_last_label = range->has_last_label;
    } else {
      ranges.push_back(*range);
    }
    start = get_next_gsn(range->last.gsn);
    const Interval& interval = get_interval(start);
    if (start <= trim_point_.gsn || start == interval.first || (start >= first && range->first.gsn <= last)) continue;
    const Gsn skipped_end = start < first ? std::min(interval.last, get_previous_gsn(first)) : interval.last;
    start = std::max(start, find_range_at_or_before(skipped_end, excluded_hosts).value_or(*range).first.gsn);
  }
  return ranges;
}

std::optional<RangeStart> OfferedPoints::find_range_start(StreamId stream_id, Gsn after,
                                                          std::initializer_list<pb::GapReason> reasons) const {
  const auto entry = streams_.find(stream_id);
  if (entry == streams_.end()) return std::nullopt;
  const std::vector<CoveredRange>& ranges = entry->second.ranges;
  Gsn last_gsn;
  for (const auto& [reason, gsn] : entry->second.last_start_gsns) {
    if (std::ranges::count(reasons, reason) > 0) last_gsn = std::max(last_gsn, gsn);
  }
  for (auto range = std::ranges::upper_bound(ranges, after, {}, get_first_gsn);
       range != ranges.end() && range->first.gsn <= last_gsn; ++range) {
    if (std::ranges::count(reasons, range->preceding_gap_reason) > 0)
      return RangeStart{range->first.gsn, range->preceding_gap_reason};
  }
  return std::nullopt;
}

std::string OfferedPoints::describe_gap(Gsn after, Gsn before, const HostSet& excluded_hosts) const {
  // Another pin can divide the interval between two kept points, and the gap can be on either side of it.
  auto kept = gap_flags_.upper_bound(after);
  if (kept != gap_flags_.begin() && after < trim_point_.gsn) --kept;
  for (; kept != gap_flags_.end() && kept->first < before; ++kept) {
    if (!kept->second) continue;
    const auto next = std::next(kept);
    return fmt::format("interrupted: replication had a gap between {} and {}, and the points around it were thinned",
                       kept->first, std::max(before, next == gap_flags_.end() ? trim_point_.gsn : next->first));
  }
  if (is_in_thinned_history(after)) return "thinned: the points in between were trimmed to fit journal_size";
  if (after < trim_point_.gsn) return "trimmed: the earlier point is kept by a pin";
  std::map<pb::GapReason, HostSet> hosts_by_reason;
  for (const Stream* stream : select_streams(get_interval(before), excluded_hosts)) {
    for (auto range = std::ranges::upper_bound(stream->ranges, after, {}, get_first_gsn);
         range != stream->ranges.end() && range->first.gsn <= before; ++range) {
      hosts_by_reason[range->preceding_gap_reason].insert(stream->host);
    }
  }
  return format_gap_reasons(hosts_by_reason);
}

}  // namespace tidemark::coordinator
