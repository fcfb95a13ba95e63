#include "coordinator/commands/export_clients.h"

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

}  // namespace tidemark::coordinator
