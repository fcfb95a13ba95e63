#include "coordinator/workflows/write_stop.h"

#include "coordinator/workflows/host_progress.h"
#include "protocol/group_spec.h"

namespace tidemark::coordinator {
namespace {

constexpr Duration kCallTimeout = 5s;
constexpr Duration kWriteStopRetryDelay = 100ms;
constexpr Duration kWriteStopResumptionTimeout = 3s;

std::unexpected<Error> make_abort_error() {
  return make_error(ErrorCode::kStaleEpoch,
                    "the source site resumed production, after {} without contact or by `group unblock`",
                    format_duration(kWriteStopTimeout));
}

HostSet list_unresumed_hosts(const ReplicatedGroup& group) {
  const uint64_t revision = group.store.get_state()->resumption_spec_revision();
  if (revision == 0) return {};
  return list_hosts_without_spec(group.source, list_active_hosts(*group.store.get_spec()), revision);
}

// By then the source site has aborted the write stop.
Task<Status> fail_on_source_silence(ReplicatedGroup& group) {
  const MonotonicTime start_time = group.runtime.get_monotonic_time();
  const auto get_remaining_time = [&] {
    return std::max(start_time, group.source.report_time) + kWriteStopTimeout - group.runtime.get_monotonic_time();
  };
  while (get_remaining_time() > Duration::zero()) co_await sleep_for(group.runtime, get_remaining_time());
  co_return make_error(ErrorCode::kTimeout, "the source site is unreachable");
}

}  // namespace

Task<Status> fail_on_resumed_source(ReplicatedGroup& group) {
  return wait_for_first(fail_on_aborted_write_stop(group), fail_on_source_silence(group));
}

Task<Status> fail_on_aborted_write_stop(ReplicatedGroup& group) {
  while (!group.source.report || !group.source.report->has_aborted_write_stop()) co_await group.changed.wait();
  co_return make_abort_error();
}

Task<Status> confirm_write_stop(StoredGroup& group) {
  pb::ConfirmWriteStop request;
  request.set_group(group.get_name());
  request.set_spec_revision(group.store.get_spec()->revision());
  const MonotonicTime deadline = group.runtime.get_monotonic_time() + kWriteStopTimeout;
  while (true) {
    const auto reply = co_await group.appliance.router.get_coordinator_route(Site::kSource, group.get_name())
                           .call(request, kCallTimeout);
    if (reply) co_return reply->is_confirmed() ? Status() : make_abort_error();
    if (group.runtime.get_monotonic_time() >= deadline) {
      co_return make_error(ErrorCode::kTimeout, "the source site did not confirm that writes are stopped ({})",
                           reply.error().message);
    }
    co_await sleep_for(group.runtime, kWriteStopRetryDelay);
  }
}

Task<Status> fail_on_confirmed_abort(ReplicatedGroup& group) {
  while (true) {
    std::ignore = co_await fail_on_aborted_write_stop(group);
    // A delayed report can be about an earlier workflow.
    const Status status = co_await confirm_write_stop(group);
    if (has_error_code(status, ErrorCode::kStaleEpoch)) co_return status;
    co_await sleep_for(group.runtime, kWriteStopRetryDelay);
  }
}

void record_write_stop_cancellation(GroupDraft& draft) {
  // The commit increments the revision.
  draft.state.edit_value().set_resumption_spec_revision(draft.spec->revision() + 1);
}

void record_resumption(const ReplicatedGroup& group, GroupDraft& draft) {
  if (draft.state->resumption_spec_revision() != 0 && list_unresumed_hosts(group).empty())
    draft.state.edit_value().clear_resumption_spec_revision();
}

std::string describe_pending_resumption(const ReplicatedGroup& group) {
  const HostSet hosts = list_unresumed_hosts(group);
  if (hosts.empty()) return "";
  return fmt::format(
      "hosts={} have not confirmed the cancellation of a planned failover or rollback, and may block clients until "
      "they "
      "receive it; if the link is down, `group status {} --site source` says whether they do: then restore the link, "
      "or "
      "run `failover {}`",
      format_names(hosts), group.get_name(), group.get_name());
}

Task<std::string> describe_resumption(ReplicatedGroup& group) {
  const bool has_resumed = co_await wait_until(group.runtime, group.changed, kWriteStopResumptionTimeout,
                                               [&] { return list_unresumed_hosts(group).empty(); });
  co_return has_resumed ? "production continues" : describe_pending_resumption(group);
}

}  // namespace tidemark::coordinator
