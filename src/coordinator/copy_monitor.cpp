#include "coordinator/copy_monitor.h"

#include <algorithm>

#include "control/copy_restarts.h"
#include "control/copy_sets.h"
#include "coordinator/deposed_primaries.h"
#include "coordinator/points/history_withdrawal.h"
#include "coordinator/report_pages.h"
#include "protocol/group_spec.h"

namespace tidemark::coordinator {
namespace {

constexpr Duration kWatchHold = 1s;
constexpr Duration kReplyTimeout = 2s;
constexpr Duration kMaximumPollDelay = 40ms;
// Limits the pacing of the delays between reports, which add to the lag.
constexpr int kMaximumDelayFactor = 4;
constexpr Duration kMinimumPollDelay = 3ms;
constexpr Duration kCopyMonitorRetryDelay = 100ms;
constexpr Duration kPlacementCheckInterval = 500ms;

}  // namespace

CopyMonitor::CopyMonitor(ApplianceContext& appliance, GroupStore& store, Signal& changed, ActivityTracker& activity)
    : appliance_(appliance), store_(store), changed_(changed), activity_(activity), poll_delay_(kMaximumPollDelay) {
  tasks_.spawn(follow_placement());
}

const OfferedPoints& CopyMonitor::get_points() {
  const auto spec = store_.get_spec();
  const auto state = store_.get_state();
  const auto retention = store_.get_retention();
  const bool have_streams_changed = spec.revision != spec_revision_ || state.revision != state_revision_;
  if (spec.revision != spec_revision_) log_budget_.configure(*spec);
  if (have_streams_changed) points_.set_streams(*spec, *state);
  if (have_streams_changed || retention.revision != retention_revision_) points_.set_retention(*retention);
  spec_revision_ = spec.revision;
  state_revision_ = state.revision;
  retention_revision_ = retention.revision;
  return points_;
}

std::optional<Duration> CopyMonitor::get_point_age() const {
  if (!point_advance_time_) return std::nullopt;
  return appliance_.runtime.get_monotonic_time() - *point_advance_time_;
}

Point CopyMonitor::get_latest_arrival() const {
  const std::optional<Duration> age = get_point_age();
  return age && latest_gsn_ ? Point{*latest_gsn_, appliance_.runtime.get_wall_time() - *age} : Point{};
}

const CopyMonitor::ApplianceReport* CopyMonitor::find_report(const std::string& appliance) const {
  const auto report = reports_.find(appliance);
  return report == reports_.end() || !appliance_.router.is_reachable(appliance) ? nullptr : &report->second;
}

const CopyReport* CopyMonitor::find_copy(StreamId stream_id, const std::string& appliance) const {
  const ApplianceReport* report = find_report(appliance);
  if (report == nullptr) return nullptr;
  const auto index = report->copy_indexes.find(stream_id);
  return index == report->copy_indexes.end() ? nullptr : &report->reply.copies(index->second);
}

size_t CopyMonitor::count_healthy_copies(StreamId stream_id) const {
  const auto copy_set = store_.get_copy_set(stream_id);
  return std::ranges::count_if(copy_set->in_sync(), [&](const std::string& appliance) {
    const CopyReport* copy = find_copy(stream_id, appliance);
    return copy != nullptr && copy->is_in_sync();
  });
}

bool CopyMonitor::is_served(StreamId stream_id) const {
  const CopyReport* copy = find_copy(stream_id, store_.get_copy_set(stream_id)->primary());
  return copy != nullptr && copy->has_summary();
}

JournalFootprint CopyMonitor::get_footprint() const {
  const auto spec = store_.get_spec();
  const auto retention = store_.get_retention();
  JournalFootprint footprint;
  for (const pb::StreamSpec& stream : spec->streams()) {
    const auto usage = usages_.find(stream.id());
    if (usage == usages_.end()) continue;
    const Gsn trim_gsn = get_stream_gsn(retention->trim_cut(), stream.id());
    uint64_t retained_bytes = usage->second.log_bytes;
    for (const LogSegment& segment : usage->second.segments) {
      if (segment.last_gsn <= std::max(trim_gsn, get_history_start(stream))) {
        retained_bytes -= std::min(segment.bytes, retained_bytes);
        if (segment.last_gsn > trim_gsn) footprint.initial_copy_bytes += segment.bytes;
      } else {
        footprint.segments.push_back(segment);
      }
    }
    footprint.retained_bytes += retained_bytes;
  }
  return footprint;
}

std::optional<Gsn> CopyMonitor::update_send_horizon() {
  const std::optional<Point> lowest_coverage = get_points().find_lowest_coverage();
  const std::optional<Point> newest_label = points_.find_newest_label();
  if (!lowest_coverage || !newest_label) return std::nullopt;
  const MonotonicTime now = appliance_.runtime.get_monotonic_time();
  const auto spec = store_.get_spec();
  CatchUpPacer::Sample sample{*lowest_coverage, *newest_label, points_.get_trim_point()};
  for (const pb::StreamSpec& stream : spec->streams()) {
    if (const pb::StreamSummary* summary = points_.find_summary(stream.id()))
      sample.committed_bytes_total += summary->written_bytes_total() + summary->resync_bytes_total();
    const size_t member_count = store_.get_copy_set(stream.id())->in_sync().size();
    sample.has_unavailable_copy |= is_active(stream) && count_healthy_copies(stream.id()) < member_count;
  }
  catch_up_pacer_.record_sample(sample, now);
  if (!catch_up_pacer_.is_catching_up(now)) return std::nullopt;
  return catch_up_pacer_.find_send_horizon(get_footprint(), spec->settings().journal_size_bytes());
}

Task<Status> CopyMonitor::wait_for_summaries(HostSet excluded_hosts, Duration timeout) {
  const auto list_unknown_streams = [&] { return get_points().list_unknown_streams(excluded_hosts); };
  if (co_await wait_until(appliance_.runtime, changed_, timeout, [&] { return list_unknown_streams().empty(); })) {
    co_return Status{};
  }
  co_return make_error(ErrorCode::kUnavailable,
                       "no copy of the volumes of hosts={} is available; start their recovery appliances, or pass "
                       "--exclude-host where the command has it",
                       format_names(list_stream_hosts(*store_.get_spec(), list_unknown_streams())));
}

Task<Status> CopyMonitor::refresh_summaries(std::vector<StreamId> stream_ids) {
  // A primary of the view that is current now has everything that was committed in earlier views.
  CO_RETURN_IF_ERROR(co_await appliance_.mirror.synchronize());
  std::vector<Task<Result<pb::WatchCopies::Reply>>> calls;
  for (const std::string& appliance : appliances_) {
    if (appliance_.router.is_reachable(appliance)) calls.push_back(fetch_current_report(appliance));
  }
  std::set<StreamId> stale_stream_ids(stream_ids.begin(), stream_ids.end());
  for (const Result<pb::WatchCopies::Reply>& reply : co_await wait_for_all(std::move(calls))) {
    if (!reply) continue;
    for (const CopyReport& copy : reply->copies()) {
      if (is_from_current_primary(copy) && has_adopted_history(copy)) stale_stream_ids.erase(copy.stream_id());
    }
  }
  if (!stale_stream_ids.empty()) {
    co_return make_error(ErrorCode::kUnavailable, "stream={:x} has no reconciled primary", *stale_stream_ids.begin());
  }
  co_return Status();
}

void CopyMonitor::set_poll_delay(double seconds) {
  const Duration maximum_delay = kMaximumPollDelay * std::min(get_pacing_factor(appliance_), kMaximumDelayFactor);
  const std::chrono::duration<double> delay(std::min(seconds, to_seconds(maximum_delay)));
  poll_delay_ = std::max(std::chrono::round<Duration>(delay), kMinimumPollDelay);
}

Task<> CopyMonitor::follow_placement() {
  while (true) {
    const auto spec = store_.get_spec();
    const auto is_dropped = [&](const auto& entry) { return find_stream(*spec, entry.first) == nullptr; };
    std::erase_if(usages_, is_dropped);
    std::erase_if(views_, is_dropped);
    appliances_.clear();
    reporting_appliances_.clear();
    for (const pb::StreamSpec& stream : spec->streams()) {
      const auto copy_set = store_.get_copy_set(stream.id());
      appliances_.insert(stream.appliances().begin(), stream.appliances().end());
      appliances_.insert(copy_set->in_sync().begin(), copy_set->in_sync().end());
      appliances_.insert(copy_set->partial_members().begin(), copy_set->partial_members().end());
      for (const std::string& holder : list_holders(appliance_.mirror, stream.id())) {
        if (appliance_.router.is_reachable(holder)) reporting_appliances_.insert(holder);
      }
    }
    const auto state = store_.get_state();
    for (const pb::CoordinatorState::Reassignment& reassignment : state->reassignments()) {
      if (appliance_.router.is_reachable(reassignment.original())) appliances_.insert(reassignment.original());
    }
    reporting_appliances_.insert(appliances_.begin(), appliances_.end());
    for (const std::string& appliance : reporting_appliances_) {
      if (watched_appliances_.insert(appliance).second) tasks_.spawn(watch_appliance(appliance));
    }
    co_await activity_.wait_for_poll(kPlacementCheckInterval);
  }
}

Task<> CopyMonitor::watch_appliance(std::string appliance) {
  uint64_t known_version = 0;
  while (reporting_appliances_.contains(appliance)) {
    const int factor = get_pacing_factor(appliance_);
    const Duration hold = activity_.is_idle() ? kWatchHold * factor : kWatchHold;
    Result<pb::WatchCopies::Reply> reply = co_await fetch_report(appliance, known_version, hold);
    known_version = reply ? reply->version() : 0;
    update_log_budget(appliance, reply ? *reply : pb::WatchCopies::Reply::default_instance());
    if (reply) {
      store_report(appliance, std::move(*reply));
    } else if (reports_.erase(appliance) > 0) {
      activity_.record_activity();
    }
    changed_.notify_all();
    co_await sleep_for(appliance_.runtime, reply ? poll_delay_ : kCopyMonitorRetryDelay * factor);
  }
  reports_.erase(appliance);
  watched_appliances_.erase(appliance);
}

Task<Result<pb::WatchCopies::Reply>> CopyMonitor::fetch_report(std::string appliance, uint64_t known_version,
                                                               Duration hold) {
  pb::WatchCopies request;
  request.set_group(store_.get_group_name());
  request.set_known_version(known_version);
  request.set_hold_us(hold.count());
  request.set_maximum_range_count(ReportPages::kMaximumRangeCount);
  if (const ApplianceReport* report = find_report(appliance)) {
    const OfferedPoints& points = get_points();
    for (const CopyReport& copy : report->reply.copies()) {
      if (!copy.has_summary()) continue;
      (*request.mutable_known_ranges())[copy.stream_id()] = to_proto(points.get_last_covered_gsn(copy.stream_id()));
      // Only the requests of watch_appliance are sequential, so that each reply confirms the last limit.
      if (known_version != 0)
        (*request.mutable_log_limits())[copy.stream_id()] = log_budget_.issue_limit(copy.stream_id());
    }
  }
  RpcCaller& route = appliance_.router.get_any_route(Site::kRecovery, appliance);
  Task<Result<pb::WatchCopies::Reply>> call = route.call(request, hold + kReplyTimeout);
  CO_ASSIGN_OR_RETURN(
      pb::WatchCopies::Reply reply,
      co_await (hold > kWatchHold ? wait_for_first(std::move(call), call_after_activation(route, request))
                                  : std::move(call)));
  for (ReportPages pages(request);;) {
    CO_ASSIGN_OR_RETURN(const bool is_complete, pages.add_page(reply));
    if (is_complete) break;
    TIDEMARK_PROBE("coordinator_report_paged");
    CO_ASSIGN_OR_RETURN(reply, co_await route.call(pages.get_next_request(), kReplyTimeout));
  }
  if (has_activity(appliance, reply)) activity_.record_activity();
  co_await apply_summaries(request, reply);
  clear_deposed_primaries(reply, views_);
  co_return reply;
}

// Ends a long hold, because a stream that starts to write may need the log space of the idle ones.
Task<Result<pb::WatchCopies::Reply>> CopyMonitor::call_after_activation(RpcCaller& route, pb::WatchCopies request) {
  co_await activity_.get_activation_signal().wait();
  request.set_hold_us(kWatchHold.count());
  co_return co_await route.call(request, kWatchHold + kReplyTimeout);
}

bool CopyMonitor::has_activity(const std::string& appliance, const pb::WatchCopies::Reply& reply) const {
  const auto is_steady = [this](const CopyReport& previous, const CopyReport& copy) {
    if (!copy.is_in_sync() || copy.has_unsynced_child() || !copy.problem().empty() || !copy.failover_error().empty() ||
        copy.log_demand().waiting_bytes() != 0 || copy.view() != previous.view() ||
        copy.pin_bytes() != previous.pin_bytes()) {
      return false;
    }
    if (!copy.has_summary()) return !previous.has_summary();
    const pb::StreamSummary* summary = points_.find_summary(copy.stream_id());
    return summary != nullptr && summary->position().epoch() == copy.summary().position().epoch() &&
           from_proto(summary->last_write().gsn()) == from_proto(copy.summary().last_write().gsn());
  };
  const auto previous = reports_.find(appliance);
  return previous == reports_.end() || !std::ranges::equal(previous->second.reply.copies(), reply.copies(), is_steady);
}

bool CopyMonitor::has_adopted_history(const CopyReport& copy) const {
  const auto state = store_.get_state();
  const auto history = state->history_ids().find(copy.stream_id());
  return history != state->history_ids().end() && history->second == copy.history_id() &&
         copy.restart_view() <= get_adoption(*store_.get_retention(), copy.stream_id()).restart_view();
}

bool CopyMonitor::is_from_current_primary(const CopyReport& copy) const {
  return copy.has_summary() && copy.view() >= store_.get_copy_set(copy.stream_id())->view();
}

Task<> CopyMonitor::adopt_new_histories(const pb::WatchCopies::Reply& reply) {
  const auto is_new_history = [&](const CopyReport& copy) {
    return is_from_current_primary(copy) && !has_adopted_history(copy);
  };
  if (std::ranges::none_of(reply.copies(), is_new_history)) co_return;
  // After a failure the summaries are ignored, and the next report repeats this.
  if (co_await appliance_.mirror.synchronize())
    co_await adopt_histories(appliance_, store_, [this]() -> const OfferedPoints& { return get_points(); });
}

Task<> CopyMonitor::apply_summaries(const pb::WatchCopies& request, const pb::WatchCopies::Reply& reply) {
  co_await adopt_new_histories(reply);
  const Semaphore::Reservation lock = co_await apply_mutex_.acquire();
  get_points();
  for (const CopyReport& copy : reply.copies()) {
    if (!is_from_current_primary(copy) || !has_adopted_history(copy)) continue;
    // While the mirror is stale, a deposed primary passes for the current one.
    if (copy.view() < views_[copy.stream_id()]) continue;
    // The reply omits ranges that have been forgotten since the request.
    const auto known_range = request.known_ranges().find(copy.stream_id());
    if (known_range != request.known_ranges().end() &&
        from_proto(known_range->second) > points_.get_last_covered_gsn(copy.stream_id())) {
      continue;
    }
    views_[copy.stream_id()] = copy.view();
    points_.apply_summary(copy.stream_id(), copy.summary());
  }
  if (const std::optional<Point> latest = points_.find_latest_point()) {
    if (latest_gsn_ && latest->gsn > *latest_gsn_) point_advance_time_ = appliance_.runtime.get_monotonic_time();
    if (points_.list_unknown_streams().empty()) latest_gsn_ = latest->gsn;
  } else if (points_.list_unknown_streams().empty()) {
    latest_gsn_ = Gsn{};
  }
}

void CopyMonitor::update_log_budget(const std::string& appliance, const pb::WatchCopies::Reply& reply) {
  std::set<StreamId> served_stream_ids;
  for (const CopyReport& copy : reply.copies()) {
    if (!copy.has_log_demand()) continue;
    served_stream_ids.insert(copy.stream_id());
    log_budget_.record_demand(copy.stream_id(), copy.log_demand(), appliance_.runtime.get_monotonic_time());
  }
  const auto previous = reports_.find(appliance);
  if (previous == reports_.end()) return;
  for (const CopyReport& copy : previous->second.reply.copies()) {
    if (copy.has_log_demand() && !served_stream_ids.contains(copy.stream_id())) {
      log_budget_.forget_demand(copy.stream_id());
    }
  }
}

void CopyMonitor::store_report(const std::string& appliance, pb::WatchCopies::Reply reply) {
  ApplianceReport report{.reply = std::move(reply), .arrival_time = appliance_.runtime.get_monotonic_time()};
  const ApplianceReport* previous = find_report(appliance);
  if (previous != nullptr && previous->reply.is_disk_full() && report.reply.is_disk_full())
    report.disk_full_duration = previous->disk_full_duration + (report.arrival_time - previous->arrival_time);
  for (int index = 0; index < report.reply.copies_size(); ++index) {
    CopyReport& copy = *report.reply.mutable_copies(index);
    report.copy_indexes[copy.stream_id()] = index;
    if (!copy.has_summary()) continue;
    copy.mutable_summary()->Clear();
    StreamUsage& usage = usages_[copy.stream_id()] = {.log_bytes = copy.log_bytes()};
    for (const pb::WatchCopies::Reply::TrimCandidate& candidate : copy.candidates()) {
      usage.segments.push_back({copy.stream_id(), from_proto(candidate.last_gsn()), candidate.bytes(),
                                to_wall_time(candidate.last_time_us())});
    }
  }
  reports_[appliance] = std::move(report);
}

}  // namespace tidemark::coordinator
