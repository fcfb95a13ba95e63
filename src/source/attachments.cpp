#include "source/attachments.h"

#include "base/log.h"
#include "io/execution/ticks.h"
#include "protocol/group_spec.h"
#include "protocol/pair_epoch.h"
#include "protocol/send_horizon_lifetime.h"
#include "source/activation.h"
#include "source/coverage_proxy.h"
#include "source/machine_binding.h"
#include "source/ordering_repair.h"
#include "source/process_admission.h"
#include "source/report_exchange.h"
#include "source/stream_admission.h"
#include "source/takeover.h"
#include "source/write_stop.h"

namespace tidemark {
namespace {

constexpr Duration kIdleHold = 500ms;
// A host measures its lag against the latest point in the reply, so that must be fresh while it has any.
constexpr Duration kLaggingHold = 100ms;

uint64_t get_assignment_version(const SourceGroupState& state) {
  return std::max(state.get_spec().revision, state.get_ordering().revision);
}

pb::Assignment build_assignment(const SourceGroupState& state, const std::string& host,
                                const pb::KnownOrdering& known) {
  const auto ordering = state.get_ordering();
  // A host that has resumed production must not receive the rollback before etcd has the abort again.
  pb::OrderingRecord repaired_ordering = *ordering;
  restore_lost_abort(repaired_ordering, *state.get_spec(), known);
  pb::Assignment assignment;
  assignment.set_version(get_assignment_version(state));
  *assignment.mutable_spec() = get_effective_spec(repaired_ordering, state.get_host_streams().build_host_spec(host));
  *assignment.mutable_foreign_stream_ids() = list_foreign_stream_ids(*state.get_spec(), host);
  assignment.set_mode(ordering->mode());
  assignment.set_mode_revision(ordering->mode_revision());
  assignment.set_session_revision(ordering->session_revision());
  assignment.set_awaits_sessions(ordering->awaits_sessions());
  assignment.set_term(ordering->term());
  assignment.set_term_id(ordering->term_id());
  assignment.set_is_self_sequenced(ordering->sequencer_host() == host);
  assignment.set_restart_count(ordering->restart_count());
  assignment.set_is_write_stop_aborted(is_write_stop_aborted(repaired_ordering, *state.get_spec()));
  // A host that is still a standby cannot check its disks against a restored activation, which has no cut.
  if (ordering->activation().has_cut() && ordering->activation().epoch() == get_pair_epoch(assignment.spec()))
    *assignment.mutable_activation() = ordering->activation();
  if (is_takeover_pending(assignment.spec(), ordering->takeover_id()))
    assignment.set_takeover_id(ordering->takeover_id());
  assignment.set_proposed_takeover_id(ordering->proposed_takeover_id());
  if (const auto attachment = state.get_attachment(host); is_coverage_needed(state, attachment->detached_coverage()))
    *assignment.mutable_detached_coverage() = attachment->detached_coverage();
  return assignment;
}

// Clients wait for the commits of a synchronous, quiesced or restoring group.
bool is_send_horizon_applicable(const SourceGroupState& state) {
  return state.recovery_report && state.recovery_report->has_send_horizon() &&
         state.context.runtime.get_monotonic_time() < state.send_horizon_time + kSendHorizonLifetime &&
         state.get_ordering()->mode() == pb::MODE_ASYNC && !state.get_spec()->is_quiesced() &&
         !state.get_spec()->has_restore();
}

// Commands at the recovery site wait for these changes.
bool has_finished_step(const pb::HostReport& previous, const pb::HostReport& current) {
  return current.spec_revision() != previous.spec_revision() ||
         (current.restore().is_done() && !previous.restore().is_done());
}

Status check_epoch(const SourceGroupState& state, const std::string& host, uint64_t epoch) {
  const auto attachment = state.get_attachment(host);
  if (attachment.exists() && attachment->epoch() == epoch && !attachment->is_detached() &&
      (!state.is_source_serving() || get_generation(epoch) == state.get_spec()->generation())) {
    return {};
  }
  return make_error(ErrorCode::kStaleEpoch, "epoch={} is not the attachment of host={}", epoch, host);
}

bool is_host_ahead(const SourceGroupState& state, const pb::SyncHost& request) {
  pb::OrderingRecord ordering = *state.get_ordering();
  const uint64_t version = get_assignment_version(state);
  // A restored etcd can give the host's version to another assignment, which the host would never receive.
  // A host that does not apply the mode, such as a standby, reports revision 0.
  const uint32_t mode_revision = request.known_ordering().mode_revision();
  const bool is_version_reused =
      request.known_version() == version && mode_revision != 0 && mode_revision < ordering.mode_revision();
  // The host discards every grant of a lower term.
  const uint64_t host_term = request.known_ordering().term();
  const bool has_lost_term = state.is_source_serving() && host_term > ordering.term() &&
                             get_generation(host_term) == state.get_spec()->generation();
  return request.known_version() > version || is_version_reused || has_lost_term ||
         repair_ordering(ordering, *state.get_spec(), request.known_ordering());
}

// A host that knows more than a current mirror has outlived a restore of etcd, which its next attachment repairs.
Task<Status> check_host_knowledge(SourceGroupState& state, const pb::SyncHost& request) {
  if (!is_host_ahead(state, request)) co_return Status();
  CO_RETURN_IF_ERROR(co_await state.commit({}));
  if (!is_host_ahead(state, request)) co_return Status();
  co_return make_error(ErrorCode::kStaleEpoch, "the source etcd is older than known_version={}",
                       request.known_version());
}

}  // namespace

Task<ReplyResult<pb::AttachHost>> attach_host(SourceGroupState& state, AttachmentQueue& queue,
                                              std::shared_ptr<RpcConnection> connection, pb::AttachHost request) {
  const std::string host = connection->get_peer().name;
  CO_RETURN_IF_ERROR(co_await admit_process(state, connection->get_peer(), request));
  CO_ASSIGN_OR_RETURN(const Semaphore::Reservation slot, queue.reserve_slot());
  const uint64_t replaced_process_id = state.get_attachment(host)->process_id();
  CO_ASSIGN_OR_RETURN(const auto acceptance_count, co_await admit_machine(state, connection->get_peer(), request));
  pb::AttachHost::Reply reply;
  reply.set_awaits_acceptance(!acceptance_count);
  if (!acceptance_count) co_return reply;
  CO_ASSIGN_OR_RETURN(const uint64_t epoch, co_await queue.commit_attachment(connection, request, replaced_process_id));
  CO_RETURN_IF_ERROR(check_epoch(state, host, epoch));
  state.record_contact(connection);
  state.last_attachment_time = state.context.runtime.get_monotonic_time();
  spdlog::info("host_attached group={} host={} epoch={}", request.group(), host, epoch);
  reply.set_acceptance_count(*acceptance_count);
  reply.set_epoch(epoch);
  *reply.mutable_pacing() = to_proto(state.get_pacing());
  *reply.mutable_assignment() = build_assignment(state, host, request.known_ordering());
  co_return reply;
}

Task<ReplyResult<pb::SyncHost>> sync_host(SourceGroupState& state, std::shared_ptr<RpcConnection> connection,
                                          pb::SyncHost request) {
  const std::string host = connection->get_peer().name;
  CO_RETURN_IF_ERROR(co_await check_host_knowledge(state, request));
  if (request.report().takeover_id() != 0 && check_epoch(state, host, request.epoch()))
    CO_RETURN_IF_ERROR(co_await restore_lost_takeover(state, request.report().takeover_id()));
  if (check_epoch(state, host, request.epoch())) co_await consent_to_admissions(state, host, *request.mutable_report());
  CO_RETURN_IF_ERROR(check_epoch(state, host, request.epoch()));
  HostProcess& process = state.record_contact(connection);
  process.recorded_epoch = std::max(process.recorded_epoch, request.recorded_epoch());
  Runtime& runtime = state.context.runtime;
  const WatermarkPacing pacing = state.get_pacing();
  Duration hold = std::min(Duration(request.hold_us()),
                           request.report().lag_us() > 0 ? std::max(kLaggingHold, pacing.round_interval) : kIdleHold);
  const MonotonicTime now = runtime.get_monotonic_time();
  MonotonicTime build_time{Duration(request.previous_reply_time_us())};
  if (build_time < state.start_time || build_time > now) {
    // The report follows no reply of this coordinator, so its age is unknown. The next one will.
    request.mutable_report()->set_is_lag_unknown(true);
    build_time = now;
    hold = 0us;
  } else {
    process.running_time = build_time;
  }
  const auto session = state.sessions.find(host);
  if (session != state.sessions.end() && has_finished_step(session->second.report, request.report())) {
    state.request_exchange();
  }
  if (session == state.sessions.end() || has_host_activity(session->second.report, request.report()))
    state.activity.record_activity();
  state.sessions[host] = {now, build_time, std::move(*request.mutable_report()), std::move(connection)};
  state.reports_changed.notify_all();
  CO_RETURN_IF_ERROR(co_await restore_lost_activation(state, find_current_active_epoch(state.sessions[host].report)));
  const auto has_new_assignment = [&] { return get_assignment_version(state) != request.known_version(); };
  co_await wait_until(runtime, state.get_key_change_signal(), get_time_until_tick(runtime, hold), has_new_assignment);
  CO_RETURN_IF_ERROR(check_epoch(state, host, request.epoch()));
  pb::SyncHost::Reply reply;
  *reply.mutable_pacing() = to_proto(pacing);
  reply.set_reply_time_us(runtime.get_monotonic_time().time_since_epoch().count());
  if (has_new_assignment()) *reply.mutable_assignment() = build_assignment(state, host, request.known_ordering());
  if (state.recovery_report && state.recovery_report->has_latest_point()) {
    *reply.mutable_latest_point() = state.recovery_report->latest_point().gsn();
  }
  if (const auto covered = state.covered_gsns.find(host); covered != state.covered_gsns.end())
    *reply.mutable_covered_gsn() = to_proto(covered->second);
  if (is_send_horizon_applicable(state)) *reply.mutable_send_horizon() = state.recovery_report->send_horizon();
  co_return reply;
}

Task<ReplyResult<pb::DetachHost>> detach_host(SourceGroupState& state, std::string host, pb::DetachHost request) {
  const auto previous = state.get_attachment(host);
  if (previous->is_detached() && previous->epoch() >= request.epoch()) co_return pb::DetachHost::Reply();
  CO_RETURN_IF_ERROR(check_epoch(state, host, request.epoch()));
  pb::AttachmentRecord attachment = *previous;
  attachment.set_is_detached(true);
  attachment.set_detachment_generation(state.get_ordering()->detachment_generation());
  *attachment.mutable_highest_gsn() = request.highest_gsn();
  *attachment.mutable_undrained_stream_ids() = request.undrained_stream_ids();
  *attachment.mutable_mismatch_bytes() = request.mismatch_bytes();
  CO_RETURN_IF_ERROR(co_await state.commit({{previous.get_condition()}, {make_put(previous.key, attachment)}}));
  state.detach_times[host] = state.context.runtime.get_monotonic_time();
  state.detached_write_times.erase(host);
  // With `is_lag_unknown`, `lag_us` counts from the splitter's restart and is only a lower bound.
  if (const auto session = state.sessions.extract(host); session && !session.mapped().report.is_lag_unknown()) {
    state.detached_write_times[host] =
        session.mapped().earliest_build_time - Duration(session.mapped().report.lag_us());
  }
  state.context.events.record_event(request.group(), "host_stopped", fmt::format("host {} stopped cleanly", host));
  co_return pb::DetachHost::Reply();
}

}  // namespace tidemark
