#include "coordinator/commands/export_clients.h"

#include "coordinator/commands/exports.h"
namespace tidemark::coordinator {
namespace {

constexpr Duration kReplyTimeout = 2s;
// An attached device moves to another appliance within 3 s, also if it is idle.
constexpr Duration kClientMoveTimeout = 5s;

Task<Result<uint32_t>> count_appliance_clients(GroupContext& group, std::string appliance) {
  const Membership& membership = group.appliance.membership;
  if (!group.appliance.router.is_reachable(appliance) && membership.get_downtime(appliance) >= kClientMoveTimeout)
    co_return 0;
  pb::WatchCopies request;
  request.set_group(group.get_name());
  const auto reply =
      co_await group.appliance.router.get_any_route(Site::kRecovery, appliance).call(request, kReplyTimeout);
  if (reply) co_return reply->volume_client_count();
  co_return make_error(ErrorCode::kUnavailable, "appliance={} has not reported its clients: {}", appliance,
                       reply.error().message);
}

}  // namespace

Task<Result<uint32_t>> count_export_clients(GroupContext& group) {
  std::vector<Task<Result<uint32_t>>> calls;
  for (const pb::ApplianceRecord& appliance : group.appliance.membership.list_appliances())
    calls.push_back(count_appliance_clients(group, appliance.name()));
  uint32_t client_count = 0;
  for (const Result<uint32_t>& count : co_await wait_for_all(std::move(calls))) {
    if (!count) co_return count;
    client_count += *count;
  }
  co_return client_count;
}

Task<Result<uint32_t>> count_remaining_clients(GroupContext& group) {
  // An appliance needs a moment to notice that a client has disconnected.
  constexpr int kClientCheckCount = 10;
  constexpr Duration kClientCheckInterval = 200ms;
  for (int check_count = 1;; ++check_count) {
    CO_RETURN_IF_ERROR(co_await group.copies.refresh_summaries(list_served_streams(*group.store.get_spec())));
    CO_ASSIGN_OR_RETURN(const uint32_t client_count, co_await count_export_clients(group));
    if (client_count == 0 || check_count == kClientCheckCount) co_return client_count;
    co_await sleep_for(group.runtime, kClientCheckInterval);
  }
}

}  // namespace tidemark::coordinator
