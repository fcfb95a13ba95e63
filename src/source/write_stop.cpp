#include "source/write_stop.h"

#include "base/log.h"
#include "control/admin/command_log.h"
#include "protocol/group_spec.h"
#include "protocol/pair_epoch.h"
#include "protocol/write_stop_cause.h"
#include "source/ordering_repair.h"

namespace tidemark {
namespace {

constexpr Duration kWriteStopCheckInterval = 200ms;
constexpr Duration kReportedSilence = 1500ms;

using WriteStop = pb::OrderingRecord::WriteStop;

bool has_rollback(const pb::GroupSpec& spec) {
  return spec.has_restore() && spec.restore().kind() == pb::Restore::KIND_ROLLBACK;
}

bool is_overwriting(const pb::GroupSpec& spec) {
  return has_rollback(spec) && spec.restore().phase() != pb::Restore::PHASE_PREPARE;
}

bool requests_write_stop(const pb::GroupSpec& spec) { return spec.is_quiesced() || has_rollback(spec); }

// Requires a specification that requests the stop.
bool is_write_stop_revocable(const SourceGroupState& state) {
  const auto spec = state.get_spec();
  const WriteStop current = state.get_ordering()->write_stop();
  // A restored etcd can have PHASE_PREPARE of a rollback that the hosts have continued.
  const auto has_later_spec = [&](const auto& entry) {
    const pb::HostReport& report = entry.second.report;
    return std::max(report.spec_revision(), report.minimum_spec_revision()) > spec->revision();
  };
  return (current == pb::OrderingRecord::WRITE_STOP_UNDECIDED || current == pb::OrderingRecord::WRITE_STOP_PREPARED) &&
         !is_overwriting(*spec) && std::ranges::none_of(state.sessions, has_later_spec);
}

// A change of the mode ends within seconds; see set_write_stop.
bool may_abort_write_stop(const SourceGroupState& state) {
  return is_write_stop_revocable(state) && state.get_ordering()->mode() != pb::MODE_LEAVING_SYNC;
}

WriteStop choose_next_state(const SourceGroupState& state) {
  if (!requests_write_stop(*state.get_spec())) return pb::OrderingRecord::WRITE_STOP_UNDECIDED;
  const bool has_timed_out =
      state.context.runtime.get_monotonic_time() - state.recovery_report_time > kWriteStopTimeout;
  return has_timed_out && may_abort_write_stop(state) ? pb::OrderingRecord::WRITE_STOP_ABORTED
                                                      : state.get_ordering()->write_stop();
}

void set_write_stop(pb::OrderingRecord& ordering, const pb::GroupSpec& spec, WriteStop write_stop) {
  // After the vote on a rollback of some volumes, a failover may undo all that the sync sessions have of those volumes;
  // see coordinator/workflows/partial_rollback.h. So later writes are acknowledged only in sessions of a new revision.
  if (write_stop == pb::OrderingRecord::WRITE_STOP_ABORTED &&
      ordering.write_stop() == pb::OrderingRecord::WRITE_STOP_PREPARED && !spec.restore().volume_ids().empty() &&
      ordering.mode() == pb::MODE_SYNC)
    restart_mode(ordering, pb::MODE_SYNC, /*awaits_sessions=*/true);
  ordering.set_write_stop(write_stop);
  ordering.set_aborted_restore_id(write_stop == pb::OrderingRecord::WRITE_STOP_ABORTED ? spec.restore().id() : 0);
  if (write_stop == pb::OrderingRecord::WRITE_STOP_UNDECIDED) ordering.set_write_stop_end_revision(spec.revision());
}

// Requires the ordering mutex.
Transaction make_transition(const SourceGroupState& state, WriteStop write_stop) {
  const auto stored = state.get_ordering();
  pb::OrderingRecord ordering = *stored;
  set_write_stop(ordering, *state.get_spec(), write_stop);
  return {{stored.get_condition(), state.get_spec().get_condition()}, {make_put(stored.key, ordering)}};
}

Task<> advance_state(SourceGroupState& state) {
  const auto lock = co_await state.ordering_mutex.acquire();
  const WriteStop next = choose_next_state(state);
  if (next == state.get_ordering()->write_stop()) co_return;
  if (!co_await state.commit(make_transition(state, next)) || next != pb::OrderingRecord::WRITE_STOP_ABORTED) co_return;
  TIDEMARK_PROBE("write_stop_aborted");
  state.context.events.record_event(
      state.leadership.group, "production_resumed",
      fmt::format("the recovery site was unreachable for {} during a {}, which is cancelled",
                  format_duration(kWriteStopTimeout), get_write_stop_cause(*state.get_spec())));
}

}  // namespace

// A restored etcd can have the abort of an earlier workflow. That cancels a rollback only before it overwrites.
bool is_write_stop_aborted(const pb::OrderingRecord& ordering, const pb::GroupSpec& spec) {
  return ordering.write_stop() == pb::OrderingRecord::WRITE_STOP_ABORTED &&
         (!is_overwriting(spec) || ordering.aborted_restore_id() == spec.restore().id());
}

bool restore_lost_abort(pb::OrderingRecord& ordering, const pb::GroupSpec& spec, const pb::KnownOrdering& known) {
  if (known.aborted_spec_revision() <= ordering.write_stop_end_revision() || !requests_write_stop(spec) ||
      ordering.write_stop() == pb::OrderingRecord::WRITE_STOP_CONFIRMED || is_write_stop_aborted(ordering, spec))
    return false;
  set_write_stop(ordering, spec, pb::OrderingRecord::WRITE_STOP_ABORTED);
  return true;
}

pb::GroupSpec get_effective_spec(const pb::OrderingRecord& ordering, pb::GroupSpec spec) {
  if (!is_write_stop_aborted(ordering, spec)) return spec;
  spec.clear_is_quiesced();
  if (has_rollback(spec)) spec.clear_restore();
  return spec;
}

pb::GroupSpec get_effective_spec(const SourceGroupState& state) {
  return get_effective_spec(*state.get_ordering(), *state.get_spec());
}

Task<ReplyResult<pb::ConfirmWriteStop>> confirm_write_stop(SourceGroupState& state, pb::ConfirmWriteStop request) {
  const auto lock = co_await state.ordering_mutex.acquire();
  const auto spec = state.get_spec();
  if (spec->revision() < request.spec_revision() || !requests_write_stop(*spec)) {
    co_return make_error(ErrorCode::kUnavailable, "the source site lacks spec_revision={}", request.spec_revision());
  }
  pb::ConfirmWriteStop::Reply reply;
  reply.set_is_confirmed(!is_write_stop_aborted(*state.get_ordering(), *spec) &&
                         !is_takeover_pending(*spec, state.get_ordering()->takeover_id()));
  if (!reply.is_confirmed()) co_return reply;
  const WriteStop vote = has_rollback(*spec) && !spec->restore().is_switchover()
                             ? pb::OrderingRecord::WRITE_STOP_PREPARED
                             : pb::OrderingRecord::WRITE_STOP_CONFIRMED;
  CO_RETURN_IF_ERROR(co_await state.commit(make_transition(state, vote)));
  spdlog::info("write_stop_confirmed group={} spec_revision={}", spec->name(), spec->revision());
  co_return reply;
}

Status check_hosts_are_blocked(const SourceGroupState& state) {
  if (!get_effective_spec(state).is_quiesced()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "no planned failover blocks the hosts of group={0}; see `group status {0} --site source`",
                      state.leadership.group);
  }
  return {};
}

Task<Result<Json>> unblock_hosts(SourceGroupState& state, AdminRequest request) {
  const Json result{{"group", state.leadership.group}};
  const auto lock = co_await state.ordering_mutex.acquire();
  if (CommandLog(state.context.mirror, state.leadership.group).contains_command(request)) co_return result;
  CO_RETURN_IF_ERROR(check_hosts_are_blocked(state));
  CO_RETURN_IF_ERROR(
      co_await state.commit_command(request, make_transition(state, pb::OrderingRecord::WRITE_STOP_ABORTED)));
  state.context.events.record_event(state.leadership.group, "production_resumed",
                                    "`group unblock` has ended the write stop of a planned failover");
  co_return result;
}

std::string describe_blocked_hosts(const SourceGroupState& state) {
  if (state.context.runtime.get_monotonic_time() - state.recovery_report_time <
      kReportedSilence + state.extra_report_interval)
    return "";
  const pb::GroupSpec spec = get_effective_spec(state);
  if (!state.is_source_serving() || !requests_write_stop(spec)) return "";
  if (is_takeover_pending(spec, state.get_ordering()->takeover_id())) return "";
  const std::string_view workflow = get_write_stop_cause(spec);
  if (is_write_stop_revocable(state)) {
    return fmt::format("the hosts block clients for a {}, and resume after {} without contact with the recovery site",
                       workflow, format_duration(kWriteStopTimeout));
  }
  if (spec.restore().is_switchover()) {
    return fmt::format(
        "the hosts block clients until the link returns, because only the other site knows the outcome of the "
        "switchover; if that site is lost, run `group takeover {} --site source`",
        spec.name());
  }
  const std::string unblock_remedy =
      spec.is_quiesced()
          ? fmt::format("; if that site has not failed over, `group unblock {}` resumes production", spec.name())
          : "";
  return fmt::format(
      "the hosts block clients until the link returns, because only the recovery site knows the outcome of the {}; "
      "restore the link, or run `failover {}` and use the volumes at the recovery site{}",
      workflow, spec.name(), unblock_remedy);
}

Task<> maintain_write_stop(SourceGroupState& state) {
  while (true) {
    while (!requests_write_stop(*state.get_spec()) &&
           state.get_ordering()->write_stop() == pb::OrderingRecord::WRITE_STOP_UNDECIDED) {
      co_await state.get_key_change_signal().wait();
    }
    co_await advance_state(state);
    co_await wait_for_signal(state.context.runtime, state.get_key_change_signal(), kWriteStopCheckInterval);
  }
}

}  // namespace tidemark
