#include "source/command_plans.h"

#include "control/admin/command_log.h"
#include "protocol/group_spec.h"
#include "source/host_operations.h"
#include "source/source_coordinator.h"
#include "source/write_stop.h"

namespace tidemark {
namespace {

constexpr Duration kHostReplyTimeout = 2s;

Task<Result<CommandPlan>> plan_unblocking(SourceGroupState& state, AdminRequest request) {
  if (!CommandLog(state.context.mirror, state.leadership.group).contains_command(request))
    CO_RETURN_IF_ERROR(check_hosts_are_blocked(state));
  co_return CommandPlan{{fmt::format(
      "The hosts of group {} will accept writes again. If the recovery site has failed over, both sites accept writes "
      "until the link returns, and a failback moves those of the hosts to a salvage image.",
      request.get_argument("group"))}};
}

Task<Result<CommandPlan>> plan_backlog_discard(AdminRequest request) {
  co_return CommandPlan{{fmt::format(
      "The hosts of group {} will delete their spilled writes, and resync those blocks. The points since the newest "
      "offered one are lost, and none is added until the resync ends. Production is not changed.",
      request.get_argument("group"))}};
}

Task<Result<CommandPlan>> plan_acceptance(SourceGroupState& state, AdminRequest request) {
  const std::string volume = request.get_argument("volume");
  CO_RETURN_IF_ERROR(co_await check_volume_is_refused(state, volume));
  if (request.get_argument("keep") == "recovery") {
    co_return CommandPlan{
        {fmt::format("This overwrites the production file of volume {} with the recovery site's copy. What only that "
                     "file holds is {}.",
                     volume, request.has_flag("discard_unreplicated") ? "lost" : "first saved in a salvage image")}};
  }
  co_return CommandPlan{{fmt::format(
      "This replicates the production file of volume {}, which looks older than the recovery site's copy. The newer "
      "data remains only in earlier points, until they are trimmed.",
      volume)}};
}

Task<Result<CommandPlan>> plan_on_coordinator(const GroupElection& election, decltype(&plan_acceptance) compute_plan,
                                              AdminRequest request) {
  CO_ASSIGN_OR_RETURN(auto* coordinator, election.find_coordinator<SourceCoordinator>(request.get_argument("group")));
  co_return co_await run_in_scope(coordinator->get_scope(), compute_plan(coordinator->get_state(), std::move(request)));
}

Task<pb::ListProductionClients::Reply> fetch_host_clients(SourceGroupState& state, std::string host,
                                                          pb::ListProductionClients request) {
  if (const auto connection = state.find_connection(host)) {
    if (auto reply = co_await (*connection)->call(request, kHostReplyTimeout)) co_return std::move(*reply);
  }
  pb::ListProductionClients::Reply reply;
  if (state.get_presence(host) != pb::SourceReport::PRESENCE_DETACHED) reply.add_silent_hosts(host);
  co_return reply;
}

}  // namespace

void add_source_guards(AdminService& admin, const GroupElection& election) {
  admin.add_guard("group.unblock", {std::bind_front(plan_on_coordinator, std::cref(election), plan_unblocking)});
  admin.add_guard("group.discard_backlog", {plan_backlog_discard});
  admin.add_guard("volume.accept", {std::bind_front(plan_on_coordinator, std::cref(election), plan_acceptance)});
}

Task<ReplyResult<pb::ListProductionClients>> collect_host_clients(SourceGroupState& state,
                                                                  pb::ListProductionClients request) {
  std::vector<Task<pb::ListProductionClients::Reply>> calls;
  for (const std::string& host : list_active_hosts(*state.get_spec()))
    calls.push_back(fetch_host_clients(state, host, request));
  pb::ListProductionClients::Reply merged_reply;
  for (const auto& reply : co_await wait_for_all(std::move(calls))) merged_reply.MergeFrom(reply);
  co_return merged_reply;
}

}  // namespace tidemark
