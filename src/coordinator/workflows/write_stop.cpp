#include "coordinator/workflows/write_stop.h"

#include "coordinator/workflows/host_progress.h"
#include "protocol/group_spec.h"

namespace tidemark::coordinator {
namespace {

constexpr Duration kCallTimeout = 5s;
constexpr Duration kRetryDelay = 100ms;
constexpr Duration kResumptionTimeout = 3s;

std::unexpected<Error> make_abort_error() {
  return make_error(ErrorCode::kStaleEpoch, "the source site resumed production after {} without contact",
                    format_duration(kWriteStopTimeout));
}

}  // namespace

Task<Status> fail_on_aborted_write_stop(GroupContext& group) {
  while (!group.source_report || !group.source_report->has_aborted_write_stop()) co_await group.changed.wait();
  co_return make_abort_error();
}

Task<Status> confirm_write_stop(GroupContext& group) {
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
    co_await sleep_for(group.runtime, kRetryDelay);
  }
}

Task<std::string> describe_resumption(GroupContext& group) {
  const HostSet pending_hosts =
      co_await wait_for_hosts_to_apply_spec(group, list_active_hosts(*group.store.get_spec()), kResumptionTimeout);
  if (pending_hosts.empty()) co_return "production continues";
  co_return fmt::format(
      "hosts={} have not confirmed the cancellation and may still block clients; if the link is down, see `group "
      "status {} --site source`",
      format_names(pending_hosts), group.get_name());
}

}  // namespace tidemark::coordinator
