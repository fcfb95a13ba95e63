#include "source/report_exchange.h"

#include "base/wait_for_either.h"
#include "control/group_pacing.h"
#include "control/monitoring/group_health.h"
#include "control/monitoring/group_status.h"
#include "control/peers/version_mismatch.h"
#include "protocol/spec_history.h"
#include "source/ordering_repair.h"
#include "source/source_keys.h"
#include "source/write_stop.h"

namespace tidemark {
namespace {

constexpr Duration kReportExchangeRetryDelay = 50ms;
constexpr Duration kBusyExchangeInterval = 40ms;
constexpr Duration kIdleExchangeInterval = 250ms;
// A report has an entry per host, so a larger group reports proportionally less often.
constexpr int kHostsPerBusyInterval = 64;
// `group status` requests the details itself. The periodic ones are for a status while the link is down.
constexpr Duration kDetailsInterval = 4s;
constexpr Duration kExchangeTimeout = 3s;
// How long `group status` waits for a fresh report before it answers from the last one. This covers an election at the
// recovery site. It does not wait once that site has been silent for kExchangeTimeout.
constexpr Duration kStatusRefreshTimeout = 600ms;
constexpr Duration kReportStorageInterval = 30s;
// The minimum interval between two commits for newer RecoveryReport.write_gsns.
constexpr Duration kWriteGsnStorageInterval = 1s;
constexpr Duration kStatusCommitTimeout = 500ms;

// For a new group, or one whose record was lost with the source etcd.
pb::OrderingRecord make_initial_ordering(const pb::GroupSpec& spec, const pb::RecoveryReport& report) {
  pb::OrderingRecord ordering;
  ordering.set_mode(get_known_ordering(spec, report).mode());
  ordering.set_mode_revision(report.highest_mode_revision() + 1);
  ordering.set_awaits_sessions(ordering.mode() == pb::MODE_SYNC && report.highest_mode_revision() != 0);
  return ordering;
}

Duration get_busy_interval(const SourceGroupState& state) {
  const int size_factor = static_cast<int>(state.sessions.size()) / kHostsPerBusyInterval;
  return std::min(kBusyExchangeInterval * std::max(size_factor, get_pacing_factor(state.context)),
                  kIdleExchangeInterval);
}

}  // namespace

bool has_host_activity(const pb::HostReport& previous, const pb::HostReport& current) {
  const auto is_unchanged = [](const pb::HostReport::Stream& left, const pb::HostReport::Stream& right) {
    return left.state() == right.state() && left.problem() == right.problem() &&
           left.resync_remaining_bytes() == right.resync_remaining_bytes();
  };
  return current.lag_us() > 0 || current.is_lag_unknown() != previous.is_lag_unknown() ||
         current.spec_revision() != previous.spec_revision() || current.mode_revision() != previous.mode_revision() ||
         !std::ranges::equal(previous.streams(), current.streams(), is_unchanged);
}

ReportExchange::ReportExchange(SourceGroupState& state) : state_(state) {
  tasks_.spawn(exchange_reports());
  tasks_.spawn(store_reports());
  tasks_.spawn(store_reported_writes());
  tasks_.spawn(store_point_during_outages());
  tasks_.spawn(follow_key_changes());
}

Task<Result<Json>> ReportExchange::get_status() {
  Runtime& runtime = state_.context.runtime;
  const uint64_t exchange_count = started_exchange_count_;
  status_exchange_number_ = exchange_count + 1;
  state_.request_exchange();
  co_await wait_until(runtime, state_.reports_changed, kStatusRefreshTimeout, [&] {
    return successful_exchange_number_ > exchange_count ||
           runtime.get_monotonic_time() - state_.recovery_report_time > kExchangeTimeout + state_.extra_report_interval;
  });
  if (!state_.get_ordering().exists()) co_return make_error(ErrorCode::kWrongNode, "the group is still being created");
  const Versioned<pb::RecoveryReport> stored = get_stored_report();
  Json status = build_group_status(
      get_effective_spec(state_),
      {.site = Site::kSource,
       .source = state_.build_report(),
       .recovery = state_.recovery_report || !stored.exists() ? state_.recovery_report : *stored,
       .remote_silence = runtime.get_monotonic_time() - state_.recovery_report_time,
       .remote_report_age = runtime.get_monotonic_time() - earliest_report_time_,
       .remote_version_mismatch =
           find_remote_version_mismatch(state_.context).or_else([this] { return state_.group_restore_problem; }),
       .extra_report_interval = state_.extra_report_interval,
       .details_age = state_.recovery_report_time - details_time_.value_or(state_.recovery_report_time)});
  if (const std::string reason = describe_blocked_hosts(state_); !reason.empty()) {
    status["reasons"].insert(status["reasons"].begin(), reason);
  }
  update_health(status);
  if (has_unstored_progress()) {
    // No later coordinator may show a lower total or point, but status stays available without etcd.
    std::ignore = co_await run_with_timeout(runtime, kStatusCommitTimeout, store_report());
  }
  co_return status;
}

bool ReportExchange::has_unstored_progress() const {
  if (!state_.recovery_report) return false;
  const Versioned<pb::RecoveryReport> stored = get_stored_report();
  return state_.recovery_report->resync_bytes_total() > stored->resync_bytes_total() || has_unstored_point();
}

bool ReportExchange::has_unstored_point() const {
  return state_.recovery_report && state_.context.mirror.is_current() &&
         from_proto(state_.recovery_report->latest_point().gsn()) >
             from_proto(get_stored_report()->latest_point().gsn());
}

Versioned<pb::RecoveryReport> ReportExchange::get_stored_report() const {
  return state_.context.mirror.get_value<pb::RecoveryReport>(kReportPrefix + state_.leadership.group);
}

Task<Status> ReportExchange::store_report() {
  const auto lock = co_await report_mutex_.acquire();
  const Versioned<pb::RecoveryReport> stored = get_stored_report();
  const pb::RecoveryReport& report = *state_.recovery_report;
  pb::RecoveryReport record;
  const pb::RecoveryReport& point_report = report.has_latest_point() ? report : *stored;
  if (point_report.has_latest_point()) *record.mutable_latest_point() = point_report.latest_point();
  record.set_is_degraded(report.is_degraded());
  record.set_journal_bytes(report.journal_bytes());
  record.set_resync_bytes_total(report.resync_bytes_total());
  record.set_point_age_us(-1);
  *record.mutable_write_gsns() = report.write_gsns();
  co_return co_await state_.commit({{stored.get_condition()}, {make_put(stored.key, record)}});
}

// Lets a coordinator that starts while the link is down show the last known state of the recovery site.
Task<> ReportExchange::store_reports() {
  while (true) {
    while (!state_.recovery_report || !state_.recovery_report->has_latest_point())
      co_await state_.reports_changed.wait();
    std::ignore = co_await store_report();
    co_await sleep_for(state_.context.runtime, kReportStorageInterval * get_pacing_factor(state_.context));
  }
}

// The point does not advance meanwhile, so an outage takes one commit.
Task<> ReportExchange::store_point_during_outages() {
  while (true) {
    while (!has_failed_exchange_ || !has_unstored_point()) co_await state_.reports_changed.wait();
    std::ignore = co_await store_report();
    co_await sleep_for(state_.context.runtime, kExchangeTimeout);
  }
}

// One stored write that is newer than a backup suffices to detect its restore. So the first write after an idle period
// is stored without delay, and only the following ones are rate-limited.
Task<> ReportExchange::store_reported_writes() {
  while (true) {
    while (!state_.recovery_report ||
           !has_newer_write(state_.recovery_report->write_gsns(), get_stored_report()->write_gsns()))
      co_await state_.reports_changed.wait();
    std::ignore = co_await store_report();
    co_await sleep_for(state_.context.runtime, kWriteGsnStorageInterval * get_pacing_factor(state_.context));
  }
}

Task<> ReportExchange::exchange_reports() {
  while (true) {
    state_.is_exchange_requested = false;
    const int idle_factor = get_group_pacing_factor(state_.context, *state_.get_spec(), kIdleExchangeInterval);
    state_.extra_report_interval = kIdleExchangeInterval * (idle_factor - 1);
    const uint64_t exchange_number = ++started_exchange_count_;
    const Status status = co_await wait_for_first(exchange_report(), fail_on_peer_change());
    has_failed_exchange_ = !status;
    if (status) successful_exchange_number_ = exchange_number;
    state_.reports_changed.notify_all();
    if (!status)
      co_await sleep_for(state_.context.runtime, kReportExchangeRetryDelay * get_pacing_factor(state_.context));
    co_await wait_for_next_exchange(idle_factor);
  }
}

Task<> ReportExchange::wait_for_next_exchange(int idle_factor) {
  Runtime& runtime = state_.context.runtime;
  const auto spec = state_.get_spec();
  const bool is_busy =
      !state_.recovery_report || !state_.recovery_report->has_latest_point() || spec->has_restore() ||
      spec->is_quiesced() ||
      std::ranges::any_of(state_.sessions, [](const auto& entry) { return entry.second.report.lag_us() > 0; });
  if (is_busy) state_.activity.record_activity();
  if (state_.is_exchange_requested) co_return;
  if (idle_factor == 1 || !state_.activity.is_idle()) {
    const Duration interval = is_busy ? get_busy_interval(state_) : kIdleExchangeInterval;
    co_return co_await wait_for_signal(runtime, state_.exchange_requested, interval);
  }
  const Duration delay = get_time_until_phase(runtime, kIdleExchangeInterval, idle_factor, state_.leadership.group_id);
  co_await wait_for_either(wait_for_signal(runtime, state_.exchange_requested, delay),
                           wait_for_signal(runtime, state_.activity.get_activation_signal(), delay));
}

Task<> ReportExchange::follow_key_changes() {
  const auto get_revisions = [this] { return std::pair(state_.get_spec().revision, state_.get_ordering().revision); };
  while (true) {
    const auto revisions = get_revisions();
    while (get_revisions() == revisions) co_await state_.get_key_change_signal().wait();
    state_.activity.record_activity();
  }
}

// A call to a suspended coordinator would otherwise keep its successor without reports until kExchangeTimeout.
Task<Status> ReportExchange::fail_on_peer_change() {
  Router& router = state_.context.router;
  const auto find_peer = [&] { return router.find_coordinator(Site::kRecovery, state_.leadership.group); };
  const std::string peer = find_peer();
  while (find_peer() == peer) co_await router.get_remote_change_signal().wait();
  co_return make_error(ErrorCode::kUnavailable, "appliance={} no longer coordinates the group", peer);
}

pb::ExchangeGroupState ReportExchange::build_request() {
  const MonotonicTime now = state_.context.runtime.get_monotonic_time();
  pb::ExchangeGroupState request;
  request.set_group(state_.leadership.group);
  request.set_group_id(state_.leadership.group_id);
  request.set_sender(state_.context.config.name);
  request.set_known_spec_revision(state_.get_spec()->revision());
  request.set_known_spec_writer_id(get_spec_version(*state_.get_spec()).writer_id);
  if (state_.get_ordering().exists()) *request.mutable_report() = state_.build_report();
  const size_t attached_count = std::ranges::count(request.report().hosts(), pb::SourceReport::PRESENCE_ATTACHED,
                                                   &pb::SourceReport::Host::presence);
  if (std::exchange(attached_host_count_, attached_count) != attached_count) state_.activity.record_activity();
  *request.mutable_lost_write_gsns() = lost_write_gsns_;
  request.set_is_idle(state_.activity.is_idle());
  request.set_previous_reply_time_us(previous_reply_time_us_);
  request.set_previous_reply_age_us((now - state_.recovery_report_time) / 1us);
  request.set_extra_interval_us(state_.extra_report_interval.count());
  request.set_needs_evidence(successful_exchange_number_ < status_exchange_number_);
  request.set_needs_details(request.needs_evidence() || !details_time_ ||
                            now >= *details_time_ + kDetailsInterval * get_pacing_factor(state_.context));
  return request;
}

void ReportExchange::merge_report(pb::RecoveryReport report) {
  // A new recovery coordinator reports partial sums until it has heard from every stream.
  const Versioned<pb::RecoveryReport> stored =
      state_.recovery_report ? Versioned<pb::RecoveryReport>() : get_stored_report();
  const pb::RecoveryReport& previous = state_.recovery_report ? *state_.recovery_report : *stored;
  report.set_resync_bytes_total(std::max(report.resync_bytes_total(), previous.resync_bytes_total()));
  // The hosts measure their lag against the highest point, which a new recovery coordinator may not have seen yet.
  if (report.has_latest_point() &&
      from_proto(report.latest_point().gsn()) < from_proto(previous.latest_point().gsn())) {
    *report.mutable_latest_point() = previous.latest_point();
  }
  state_.recovery_report_time = state_.context.runtime.get_monotonic_time();
  // A new recovery coordinator finds no send horizon until it has heard from every stream.
  if (report.has_send_horizon() || !report.is_latest_point_unknown()) {
    state_.send_horizon_time = state_.recovery_report_time;
  } else if (previous.has_send_horizon()) {
    *report.mutable_send_horizon() = previous.send_horizon();
  }
  if (!report.details_json().empty()) {
    details_time_ = state_.recovery_report_time;
  } else if (state_.recovery_report) {
    report.set_details_json(std::move(*state_.recovery_report->mutable_details_json()));
  }
  const size_t previous_lost_count = lost_write_gsns_.size();
  lost_write_gsns_ = merge_write_gsns(
      *state_.get_spec(),
      state_.recovery_report ? state_.recovery_report->write_gsns() : get_stored_report()->write_gsns(),
      *report.mutable_write_gsns());
  if (lost_write_gsns_.size() > previous_lost_count) state_.request_exchange();
  state_.recovery_report = std::move(report);
}

Task<Status> ReportExchange::exchange_report() {
  const pb::ExchangeGroupState request = build_request();
  RpcCaller& route = state_.context.router.get_coordinator_route(Site::kRecovery, request.group());
  const MonotonicTime request_time = state_.context.runtime.get_monotonic_time();
  CO_ASSIGN_OR_RETURN(auto reply, co_await route.call(request, kExchangeTimeout));
  previous_reply_time_us_ = reply.reply_time_us();
  earliest_report_time_ = request_time;
  merge_report(std::move(*reply.mutable_report()));
  const uint64_t spec_revision = std::max(request.known_spec_revision(), reply.spec().revision());
  if (reply.has_spec()) {
    state_.request_exchange();
    CO_RETURN_IF_ERROR(co_await store_spec(std::move(*reply.mutable_spec())));
  }
  // If etcd was restored during the call, the specification has the mode of an older revision than the report's.
  if (state_.get_spec()->revision() < spec_revision) co_return Status();
  co_return co_await restore_lost_mode();
}

// The hosts that know the mode of a restored etcd's lost revisions may all be down.
Task<Status> ReportExchange::restore_lost_mode() {
  const pb::KnownOrdering known = get_known_ordering(*state_.get_spec(), *state_.recovery_report);
  const auto is_lost = [&] {
    const auto ordering = state_.get_ordering();
    // The repair from a host's record may have used the revision of a lost change to MODE_SYNC.
    const bool has_lost_sync_mode = known.mode_revision() == ordering->mode_revision() &&
                                    known.mode() == pb::MODE_SYNC && ordering->mode() == pb::MODE_ASYNC;
    return ordering.exists() && (known.mode_revision() > ordering->mode_revision() || has_lost_sync_mode);
  };
  if (!is_lost()) co_return Status();
  const auto lock = co_await state_.ordering_mutex.acquire();
  if (!is_lost()) co_return Status();
  const auto stored = state_.get_ordering();
  pb::OrderingRecord ordering = *stored;
  repair_ordering(ordering, *state_.get_spec(), known);
  co_return co_await state_.commit({{stored.get_condition()}, {make_put(stored.key, ordering)}});
}

Task<Status> ReportExchange::store_spec(pb::GroupSpec spec) {
  const auto stored = state_.get_spec();
  if (spec.id() != stored->id() || spec.revision() <= stored->revision()) co_return Status();
  Transaction transaction{{stored.get_condition()}, {make_put(stored.key, spec)}};
  if (const auto ordering = state_.get_ordering(); !ordering.exists()) {
    transaction.conditions.push_back(ordering.get_condition());
    transaction.writes.push_back(make_put(ordering.key, make_initial_ordering(spec, *state_.recovery_report)));
  }
  co_return co_await state_.commit(std::move(transaction));
}

}  // namespace tidemark
