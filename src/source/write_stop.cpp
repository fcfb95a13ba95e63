#include "source/write_stop.h"

#include "protocol/group_spec.h"

namespace tidemark {
namespace {

constexpr Duration kCheckInterval = 200ms;
constexpr Duration kReportedSilence = 1500ms;

using WriteStop = pb::OrderingRecord::WriteStop;

bool is_preparing_rollback(const pb::GroupSpec& spec) {
  return spec.has_restore() && spec.restore().kind() == pb::Restore::KIND_ROLLBACK &&
         spec.restore().phase() == pb::Restore::PHASE_PREPARE;
}

WriteStop choose_next_state(const SourceGroupState& state) {
  if (!requests_write_stop(*state.get_spec())) return pb::OrderingRecord::WRITE_STOP_UNDECIDED;
  const WriteStop current = state.get_ordering()->write_stop();
  const bool has_timed_out =
      state.context.runtime.get_monotonic_time() - state.recovery_report_time > kWriteStopTimeout;
  return current == pb::OrderingRecord::WRITE_STOP_UNDECIDED && has_timed_out ? pb::OrderingRecord::WRITE_STOP_ABORTED
                                                                              : current;
}

// Requires the ordering mutex.
Task<Status> commit_state(SourceGroupState& state, WriteStop write_stop) {
  const auto stored = state.get_ordering();
  pb::OrderingRecord ordering = *stored;
  ordering.set_write_stop(write_stop);
  if (write_stop == pb::OrderingRecord::WRITE_STOP_UNDECIDED) {
    ordering.set_write_stop_end_revision(state.get_spec()->revision());
  }
  return state.commit({{stored.get_condition(), state.get_spec().get_condition()}, {make_put(stored.key, ordering)}});
}

Task<> advance_state(SourceGroupState& state) {
  const auto lock = co_await state.ordering_mutex.acquire();
  const WriteStop next = choose_next_state(state);
  if (next == state.get_ordering()->write_stop()) co_return;
  if (!co_await commit_state(state, next) || next != pb::OrderingRecord::WRITE_STOP_ABORTED) co_return;
  TIDEMARK_PROBE("write_stop_aborted");
  state.context.events.record_event(
      state.leadership.group, "production_resumed",
      fmt::format("the recovery site was unreachable for {} during a planned failover or rollback, which is cancelled",
                  format_duration(kWriteStopTimeout)));
}

}  // namespace

bool requests_write_stop(const pb::GroupSpec& spec) { return spec.is_quiesced() || is_preparing_rollback(spec); }

pb::GroupSpec get_effective_spec(const SourceGroupState& state) {
  pb::GroupSpec spec = *state.get_spec();
  if (state.get_ordering()->write_stop() != pb::OrderingRecord::WRITE_STOP_ABORTED) return spec;
  spec.clear_is_quiesced();
  if (is_preparing_rollback(spec)) spec.clear_restore();
  return spec;
}

Task<ReplyResult<pb::ConfirmWriteStop>> confirm_write_stop(SourceGroupState& state, pb::ConfirmWriteStop request) {
  const auto lock = co_await state.ordering_mutex.acquire();
  if (state.get_spec()->revision() < request.spec_revision() || !requests_write_stop(*state.get_spec())) {
    co_return make_error(ErrorCode::kUnavailable, "the source site lacks spec_revision={}", request.spec_revision());
  }
  pb::ConfirmWriteStop::Reply reply;
  reply.set_is_confirmed(state.get_ordering()->write_stop() != pb::OrderingRecord::WRITE_STOP_ABORTED);
  if (reply.is_confirmed()) CO_RETURN_IF_ERROR(co_await commit_state(state, pb::OrderingRecord::WRITE_STOP_CONFIRMED));
  co_return reply;
}

std::string describe_blocked_hosts(const SourceGroupState& state) {
  if (state.context.runtime.get_monotonic_time() - state.recovery_report_time < kReportedSilence) return "";
  const pb::GroupSpec spec = get_effective_spec(state);
  if (!state.is_source_serving() || (!spec.is_quiesced() && !spec.has_restore())) return "";
  const std::string_view workflow = spec.is_quiesced() ? "planned failover" : "rollback";
  if (requests_write_stop(spec) && state.get_ordering()->write_stop() == pb::OrderingRecord::WRITE_STOP_UNDECIDED) {
    return fmt::format("the hosts block clients for a {}, and resume after {} without contact with the recovery site",
                       workflow, format_duration(kWriteStopTimeout));
  }
  return fmt::format(
      "the hosts block clients until the link returns, because only the recovery site knows the outcome of the {}; "
      "restore the link, or run `failover {}` and use the volumes at the recovery site",
      workflow, spec.name());
}

Task<> maintain_write_stop(SourceGroupState& state) {
  while (true) {
    while (!requests_write_stop(*state.get_spec()) &&
           state.get_ordering()->write_stop() == pb::OrderingRecord::WRITE_STOP_UNDECIDED) {
      co_await state.get_key_change_signal().wait();
    }
    co_await advance_state(state);
    co_await wait_for_signal(state.context.runtime, state.get_key_change_signal(), kCheckInterval);
  }
}

}  // namespace tidemark
