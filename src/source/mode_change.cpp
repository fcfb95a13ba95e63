#include "source/mode_change.h"

#include <fmt/ranges.h>

#include "control/admin/command_log.h"
#include "control/monitoring/group_status.h"
#include "protocol/group_spec.h"
#include "protocol/sync_mode.h"
#include "source/stream_admission.h"
#include "source/write_stop.h"

namespace tidemark {
namespace {

constexpr Duration kDefaultTimeout = 60s;
constexpr Duration kReachabilityTimeout = 2s;
constexpr Duration kModeChangeConfirmationTimeout = 10s;
constexpr Duration kModeChangeRetryDelay = 20ms;

using Hosts = std::vector<std::string>;

// Returns the hosts that may be acknowledging writes and for which `is_ready` does not hold.
template <typename Predicate>
Hosts list_blocking_hosts(const SourceGroupState& state, const pb::OrderingRecord& ordering, Predicate is_ready) {
  Hosts hosts;
  for (const std::string& host : list_active_hosts(*state.get_spec())) {
    if (state.is_detached(host) || std::ranges::count(ordering.stopped_hosts(), host) != 0) continue;
    if (!is_ready(host) && !state.is_in_initial_copy(host) && !lacks_admission_consent(state, host))
      hosts.push_back(host);
  }
  return hosts;
}

Hosts list_unconfirmed_hosts(const SourceGroupState& state, const pb::OrderingRecord& ordering) {
  return list_blocking_hosts(state, ordering, [&](const std::string& host) {
    const auto session = state.sessions.find(host);
    return session != state.sessions.end() && session->second.report.mode_revision() == ordering.mode_revision();
  });
}

Hosts list_hosts_without_session(const SourceGroupState& state) {
  return list_hosts_without_sync(
      *state.get_spec(), state.recovery_report ? *state.recovery_report : pb::RecoveryReport::default_instance(),
      get_session_revision(*state.get_ordering()));
}

bool may_release_acknowledgements(const SourceGroupState& state) {
  return state.get_ordering()->awaits_sessions() && list_hosts_without_session(state).empty();
}

Task<Status> release_acknowledgements(SourceGroupState& state) {
  const auto lock = co_await state.ordering_mutex.acquire();
  if (!may_release_acknowledgements(state)) co_return Status();
  TIDEMARK_PROBE("sync_sessions_restored");
  const auto stored = state.get_ordering();
  pb::OrderingRecord ordering = *stored;
  ordering.clear_awaits_sessions();
  co_return co_await state.commit({{stored.get_condition()}, {make_put(stored.key, ordering)}});
}

std::unexpected<Error> make_unreachable_error(const Hosts& hosts) {
  return make_error(
      ErrorCode::kFailedPrecondition,
      "the group stays in synchronous mode because these hosts are unreachable: {}; if a host is stopped, "
      "confirm that with --stopped-host",
      fmt::join(hosts, ", "));
}

std::unexpected<Error> make_replacement_error() {
  return make_error(ErrorCode::kFailedPrecondition, "a later `group set-mode` replaced this one");
}

// Commits `mode` unless the mode revision has moved on from `expected_revision`, or a command has followed the one
// with `operation_id`.
Task<Status> commit_mode(SourceGroupState& state, std::optional<uint64_t> operation_id, uint32_t expected_revision,
                         pb::Mode mode, Hosts stopped_hosts = {}) {
  const auto lock = co_await state.ordering_mutex.acquire();
  const auto stored = state.get_ordering();
  if (operation_id && stored->mode_operation_id() != *operation_id) {
    co_return make_replacement_error();
  }
  // Also after an abort, because a failover undoes the rollback until the recovery site has cancelled it.
  if (operation_id && mode == pb::MODE_SYNC && !state.get_spec()->restore().volume_ids().empty()) {
    co_return make_error(ErrorCode::kFailedPrecondition, "a rollback of some volumes is in progress; wait for it");
  }
  // The activation carries the mode that the last report had.
  if (operation_id && state.get_spec()->restore().is_switchover() && !is_write_stop_aborted(*stored, *state.get_spec()))
    co_return make_error(ErrorCode::kFailedPrecondition, "a switchover is in progress; wait for it");
  if (stored->mode_revision() != expected_revision) {
    co_return make_error(ErrorCode::kConflict, "the mode was changed concurrently; repeat the command");
  }
  pb::OrderingRecord ordering = *stored;
  const bool stays_synchronous = stored->mode() != pb::MODE_ASYNC && mode != pb::MODE_ASYNC;
  ordering.set_session_revision(stays_synchronous ? get_session_revision(*stored) : 0);
  ordering.set_awaits_sessions(stays_synchronous && stored->awaits_sessions());
  ordering.set_mode(mode);
  ordering.set_mode_revision(expected_revision + 1);
  ordering.mutable_stopped_hosts()->Assign(stopped_hosts.begin(), stopped_hosts.end());
  co_return co_await state.commit(
      {{stored.get_condition(), state.get_spec().get_condition()}, {make_put(stored.key, ordering)}});
}

// A request that is repeated after a coordinator change must not undo a later one.
Task<Status> register_operation(SourceGroupState& state, const AdminRequest& request) {
  const uint64_t operation_id = request.operation_id;
  const auto lock = co_await state.ordering_mutex.acquire();
  const auto stored = state.get_ordering();
  if (CommandLog(state.context.mirror, state.leadership.group).contains_command(request)) {
    co_return stored->mode_operation_id() == operation_id ? Status() : make_replacement_error();
  }
  pb::OrderingRecord ordering = *stored;
  ordering.set_mode_operation_id(operation_id);
  co_return co_await state.commit_command(request, {{stored.get_condition()}, {make_put(stored.key, ordering)}});
}

Task<Status> enter_sync_mode(SourceGroupState& state, uint64_t operation_id, Duration timeout) {
  if (state.get_ordering()->mode() != pb::MODE_SYNC) {
    CO_RETURN_IF_ERROR(co_await commit_mode(state, operation_id, state.get_ordering()->mode_revision(), pb::MODE_SYNC));
  }
  Hosts hosts;
  const bool is_in_force = co_await state.wait_until(timeout, [&] {
    hosts = list_hosts_without_session(state);
    return hosts.empty();
  });
  if (is_in_force) co_return Status();
  co_return make_error(ErrorCode::kTimeout,
                       "the group is sync_pending after {}: the recovery site has no sync session from {}; it keeps "
                       "trying until the mode is set to async",
                       format_duration(timeout), fmt::join(hosts, ", "));
}

Task<Status> leave_sync_mode(SourceGroupState& state, uint64_t operation_id, Hosts stopped_hosts) {
  pb::OrderingRecord ordering = *state.get_ordering();
  if (ordering.mode() == pb::MODE_ASYNC) co_return Status();
  ordering.mutable_stopped_hosts()->Assign(stopped_hosts.begin(), stopped_hosts.end());
  const MonotonicTime start_time = state.context.runtime.get_monotonic_time();
  Hosts hosts;
  const bool are_reachable = co_await state.wait_until(kReachabilityTimeout, [&] {
    hosts = list_blocking_hosts(state, ordering, [&](const std::string& host) {
      return state.sessions.contains(host) && state.sessions.at(host).report_time > start_time;
    });
    return hosts.empty();
  });
  if (!are_reachable) co_return make_unreachable_error(hosts);
  CO_RETURN_IF_ERROR(
      co_await commit_mode(state, operation_id, ordering.mode_revision(), pb::MODE_LEAVING_SYNC, stopped_hosts));
  co_await state.wait_until(kModeChangeConfirmationTimeout * 2, [&] {
    if (state.get_ordering()->mode() != pb::MODE_LEAVING_SYNC) return true;
    hosts = list_unconfirmed_hosts(state, *state.get_ordering());
    return false;
  });
  if (state.get_ordering()->mode() != pb::MODE_ASYNC) co_return make_unreachable_error(hosts);
  // The change is committed; this only lets the hosts resume before the command returns.
  ordering.set_mode_revision(state.get_ordering()->mode_revision());
  co_await state.wait_until(kReachabilityTimeout, [&] { return list_unconfirmed_hosts(state, ordering).empty(); });
  co_return Status();
}

}  // namespace

Task<Status> change_mode(SourceGroupState& state, AdminRequest request) {
  const std::string mode = request.get_argument("mode");
  if (mode != "sync" && mode != "async") {
    co_return make_error(ErrorCode::kInvalidArgument, "mode={:?} is neither sync nor async", mode);
  }
  Duration timeout = kDefaultTimeout;
  if (const auto text = request.find_argument("timeout")) {
    CO_ASSIGN_OR_RETURN(timeout, parse_duration(*text));
  }
  if (!state.get_ordering().exists()) co_return make_error(ErrorCode::kWrongNode, "the group is still being created");
  if (!state.is_source_serving()) {
    co_return make_error(ErrorCode::kFailedPrecondition, "the group is failed over; change its mode after failback");
  }
  if (mode == "sync" &&
      !co_await state.wait_until(kReachabilityTimeout, [&] { return !state.get_spec()->settings().is_paused(); })) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the group is paused, so it cannot replicate synchronously; run `group resume` first");
  }
  const Hosts stopped_hosts = request.get_list_argument("stopped_hosts");
  for (const std::string& host : stopped_hosts) {
    if (!list_active_hosts(*state.get_spec()).contains(host)) {
      co_return make_error(ErrorCode::kInvalidArgument, "host={:?} is not in the group", host);
    }
    if (state.get_presence(host) == pb::SourceReport::PRESENCE_ATTACHED) {
      co_return make_error(ErrorCode::kFailedPrecondition, "host={} is not stopped: it is reporting", host);
    }
  }
  CO_RETURN_IF_ERROR(co_await register_operation(state, request));
  if (mode == "sync") co_return co_await enter_sync_mode(state, request.operation_id, timeout);
  co_return co_await leave_sync_mode(state, request.operation_id, stopped_hosts);
}

Task<> complete_mode_changes(SourceGroupState& state) {
  while (true) {
    while (state.get_ordering()->mode() != pb::MODE_LEAVING_SYNC) co_await state.get_key_change_signal().wait();
    const auto ordering = state.get_ordering();
    const bool is_confirmed = co_await state.wait_until(kModeChangeConfirmationTimeout, [&] {
      return state.get_ordering()->mode_revision() != ordering->mode_revision() ||
             list_unconfirmed_hosts(state, *ordering).empty();
    });
    if (!is_confirmed) TIDEMARK_PROBE("leaving_sync_cancelled");
    if (!co_await commit_mode(state, std::nullopt, ordering->mode_revision(),
                              is_confirmed ? pb::MODE_ASYNC : pb::MODE_SYNC)) {
      co_await sleep_for(state.context.runtime, kModeChangeRetryDelay);
    }
  }
}

Task<> restore_sync_mode(SourceGroupState& state) {
  while (true) {
    while (!may_release_acknowledgements(state)) co_await state.reports_changed.wait();
    if (!co_await release_acknowledgements(state)) co_await sleep_for(state.context.runtime, kModeChangeRetryDelay);
  }
}

}  // namespace tidemark
