#include "source/attachments.h"

#include "base/log.h"
#include "io/ticks.h"
#include "protocol/group_spec.h"
#include "protocol/repeated_field.h"
#include "source/ordering_repair.h"
#include "source/process_admission.h"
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
  *assignment.mutable_spec() = get_effective_spec(repaired_ordering, *state.get_spec());
  *assignment.mutable_foreign_stream_ids() = list_foreign_stream_ids(assignment.spec(), host);
  erase_elements(*assignment.mutable_spec()->mutable_streams(),
                 [&](const auto& stream) { return stream.host() != host; });
  assignment.set_mode(ordering->mode());
  assignment.set_mode_revision(ordering->mode_revision());
  assignment.set_session_revision(ordering->session_revision());
  assignment.set_awaits_sessions(ordering->awaits_sessions());
  assignment.set_term(ordering->term());
  assignment.set_term_id(ordering->term_id());
  assignment.set_is_self_sequenced(ordering->sequencer_host() == host);
  assignment.set_restart_count(ordering->restart_count());
  assignment.set_is_write_stop_aborted(is_write_stop_aborted(repaired_ordering, *state.get_spec()));
  return assignment;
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

// While the recovery site serves, the epoch stays in an older generation, so that it fences no writer there.
uint64_t choose_epoch(const SourceGroupState& state, uint64_t previous_epoch, uint64_t minimum_epoch) {
  if (!state.is_source_serving()) return previous_epoch + 1;
  const uint32_t generation = state.get_spec()->generation();
  if (get_generation(minimum_epoch) != generation) minimum_epoch = 0;
  return std::max({previous_epoch, minimum_epoch, get_generation_base(generation)}) + 1;
}

// Returns the ordering record that must be committed together with the attachment.
pb::OrderingRecord update_ordering(const SourceGroupState& state, const std::string& host,
                                   const pb::AttachHost& request) {
  pb::OrderingRecord ordering = *state.get_ordering();
  repair_ordering(ordering, *state.get_spec(), request.known_ordering());
  if (state.get_attachment(host)->is_detached()) ordering.set_restart_count(ordering.restart_count() + 1);
  if (!state.is_source_serving()) {
    if (ordering.sequencer_host() == host) ordering.clear_sequencer_host();
    return ordering;
  }
  const bool is_only_host = list_active_hosts(*state.get_spec()).size() == 1;
  if (is_only_host || ordering.sequencer_host() == host || request.minimum_term() > ordering.term()) {
    state.advance_term(ordering, request.minimum_term());
    if (is_only_host) ordering.set_sequencer_host(host);
  }
  return ordering;
}

bool is_host_ahead(const SourceGroupState& state, const pb::SyncHost& request) {
  pb::OrderingRecord ordering = *state.get_ordering();
  const uint64_t version = get_assignment_version(state);
  // A restored etcd can give the host's version to another assignment, which the host would never receive.
  const bool is_version_reused =
      request.known_version() == version && request.known_ordering().mode_revision() < ordering.mode_revision();
  return request.known_version() > version || is_version_reused ||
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

HostProcess& record_contact(SourceGroupState& state, const std::shared_ptr<RpcConnection>& connection) {
  HostProcess& process = state.get_process(connection->get_peer().name);
  process.contact_time = state.context.runtime.get_monotonic_time();
  process.connection = connection;
  return process;
}

}  // namespace

Task<ReplyResult<pb::AttachHost>> attach_host(SourceGroupState& state, std::shared_ptr<RpcConnection> connection,
                                              pb::AttachHost request) {
  const std::string host = connection->get_peer().name;
  CO_RETURN_IF_ERROR(co_await admit_process(state, connection->get_peer(), request));
  const uint64_t replaced_process_id = state.get_attachment(host)->process_id();
  const auto lock = co_await state.ordering_mutex.acquire();
  const auto spec = state.get_spec();
  const auto ordering = state.get_ordering();
  if (!ordering.exists() || !list_active_hosts(*spec).contains(host)) {
    co_return make_error(ErrorCode::kUnavailable, "group={} has no volumes of host={}", request.group(), host);
  }
  const auto previous = state.get_attachment(host);
  if (previous->process_id() != replaced_process_id) {
    co_return make_error(ErrorCode::kConflict, "the attachment of host={} has changed concurrently", host);
  }
  record_contact(state, connection);
  Transaction transaction{.conditions = {spec.get_condition(), ordering.get_condition(), previous.get_condition()}};
  pb::AttachmentRecord attachment = *previous;
  if (!previous.exists() || previous->attach_id() != request.attach_id()) {
    attachment.Clear();
    attachment.set_attach_id(request.attach_id());
    attachment.set_process_id(request.process_id());
    attachment.set_restart_count(previous->restart_count() + (previous->is_detached() ? 1 : 0));
    attachment.set_epoch(choose_epoch(state, previous->epoch(), request.minimum_epoch()));
    transaction.writes.push_back(make_put(previous.key, attachment));
    const pb::OrderingRecord new_ordering = update_ordering(state, host, request);
    if (new_ordering.SerializeAsString() != ordering->SerializeAsString()) {
      transaction.writes.push_back(make_put(ordering.key, new_ordering));
    }
  }
  CO_RETURN_IF_ERROR(co_await state.commit(std::move(transaction)));
  CO_RETURN_IF_ERROR(check_epoch(state, host, attachment.epoch()));
  record_contact(state, connection);
  spdlog::info("host_attached group={} host={} epoch={}", request.group(), host, attachment.epoch());
  pb::AttachHost::Reply reply;
  reply.set_epoch(attachment.epoch());
  *reply.mutable_assignment() = build_assignment(state, host, request.known_ordering());
  co_return reply;
}

Task<ReplyResult<pb::SyncHost>> sync_host(SourceGroupState& state, std::shared_ptr<RpcConnection> connection,
                                          pb::SyncHost request) {
  const std::string host = connection->get_peer().name;
  CO_RETURN_IF_ERROR(co_await check_host_knowledge(state, request));
  CO_RETURN_IF_ERROR(check_epoch(state, host, request.epoch()));
  HostProcess& process = record_contact(state, connection);
  process.recorded_epoch = std::max(process.recorded_epoch, request.recorded_epoch());
  Runtime& runtime = state.context.runtime;
  Duration hold = std::min(Duration(request.hold_us()), request.report().lag_us() > 0 ? kLaggingHold : kIdleHold);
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
  state.sessions[host] = {now, build_time, std::move(*request.mutable_report()), std::move(connection)};
  state.reports_changed.notify_all();
  const auto has_new_assignment = [&] { return get_assignment_version(state) != request.known_version(); };
  co_await wait_until(runtime, state.get_key_change_signal(), get_time_until_tick(runtime, hold), has_new_assignment);
  CO_RETURN_IF_ERROR(check_epoch(state, host, request.epoch()));
  pb::SyncHost::Reply reply;
  reply.set_reply_time_us(runtime.get_monotonic_time().time_since_epoch().count());
  if (has_new_assignment()) *reply.mutable_assignment() = build_assignment(state, host, request.known_ordering());
  if (state.recovery_report && state.recovery_report->has_latest_point()) {
    *reply.mutable_latest_point() = state.recovery_report->latest_point().gsn();
  }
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
