#include "coordinator/coordinator_service.h"

#include "coordinator/commands/group_operations.h"
#include "coordinator/commands/images.h"
#include "coordinator/commands/volume_operations.h"
#include "coordinator/placement/copy_placement.h"
#include "coordinator/points/bookmarks.h"
#include "coordinator/points/point_operations.h"
#include "coordinator/recovery_coordinator.h"
#include "coordinator/workflows/holds.h"
#include "coordinator/workflows/recovery_copy.h"
#include "coordinator/workflows/salvage_images.h"

namespace tidemark {
namespace coordinator {
namespace {

using SiteOperation = Task<Result<Json>> (*)(ApplianceContext&, AdminRequest);
using GroupOperation = Task<Result<Json>> (*)(GroupContext&, AdminRequest);
using WorkflowOperation = Task<Result<Json>> (WorkflowRunner::*)(AdminRequest);

constexpr auto kSiteOperations = std::to_array<std::pair<const char*, SiteOperation>>({
    {"group.create", create_group},
    {"group.delete", delete_group},
    {"image.close", close_image},
});

constexpr auto kGroupOperations = std::to_array<std::pair<const char*, GroupOperation>>({
    {"group.update", update_group},
    {"group.pause", pause_group},
    {"group.resume", resume_group},
    {"volume.add", add_volumes},
    {"volume.grow", grow_volume},
    {"point.list", list_points},
    {"point.writes", list_point_writes},
    {"point.resolve", show_resolved_point},
    {"bookmark.create", create_bookmark},
    {"bookmark.hold", hold_bookmark},
    {"bookmark.list", list_bookmarks},
    {"bookmark.delete", delete_bookmark},
    {"image.open", open_image},
    {"image.list", list_images},
    {"salvage.list", list_salvage_images},
    {"salvage.open", open_salvage_image},
    {"salvage.delete", delete_salvage_image},
});

constexpr auto kWorkflowOperations = std::to_array<std::pair<const char*, WorkflowOperation>>({
    {"failover", &WorkflowRunner::fail_over},
    {"rollback", &WorkflowRunner::roll_back},
    {"failback", &WorkflowRunner::fail_back},
    {"volume.remove", &WorkflowRunner::remove_volume},
    {"copy.declare_lost", &WorkflowRunner::declare_appliance_lost},
});

// Runs the task that `start` returns in the scope of the group's coordinator.
template <typename Request, typename Start>
std::invoke_result_t<Start, RecoveryCoordinator&, Request> run_on_coordinator(const GroupElection& election,
                                                                              std::string group, Request request,
                                                                              Start start) {
  CO_ASSIGN_OR_RETURN(RecoveryCoordinator* const coordinator, election.find_coordinator<RecoveryCoordinator>(group));
  co_return co_await run_in_scope(coordinator->get_request_scope(), start(*coordinator, std::move(request)));
}

template <typename Start>
void add_admin_handler(ApplianceContext& context, const GroupElection& election, const char* operation, Start start) {
  context.admin.add_handler(operation, [&election, start](const AdminRequest& request) {
    return run_on_coordinator(election, request.get_argument("group"), request, start);
  });
}

template <typename Request, typename Start>
void add_rpc_handler(ApplianceContext& context, const GroupElection& election, Start start) {
  context.dispatcher.add_handler<Request>(Access::kAppliances, [&election, start](Request request, CallContext&) {
    std::string group = request.group();
    return run_on_coordinator(election, std::move(group), std::move(request), start);
  });
}

void add_admin_handlers(ApplianceContext& context, const GroupElection& election) {
  for (const auto& [name, operation] : kSiteOperations) {
    context.admin.add_handler(
        name, [&context, operation](AdminRequest request) { return operation(context, std::move(request)); });
  }
  for (const auto& [name, operation] : kGroupOperations) {
    add_admin_handler(context, election, name, [operation](RecoveryCoordinator& coordinator, AdminRequest request) {
      return operation(coordinator.get_group(), std::move(request));
    });
  }
  for (const auto& [name, operation] : kWorkflowOperations) {
    add_admin_handler(context, election, name, [operation](RecoveryCoordinator& coordinator, AdminRequest request) {
      return (coordinator.get_workflows().*operation)(std::move(request));
    });
  }
  add_admin_handler(context, election, "group.status",
                    [](RecoveryCoordinator& coordinator, const AdminRequest&) { return coordinator.get_status(); });
}

void add_rpc_handlers(ApplianceContext& context, const GroupElection& election) {
  add_rpc_handler<pb::ExchangeGroupState>(context, election, [](RecoveryCoordinator& coordinator, auto request) {
    return coordinator.exchange_state(std::move(request));
  });
  add_rpc_handler<pb::HoldNewestPoint>(context, election, [](RecoveryCoordinator& coordinator, auto request) {
    return hold_newest_point(coordinator.get_group(), std::move(request));
  });
  add_rpc_handler<pb::CheckRecoveryCopy>(context, election, [](RecoveryCoordinator& coordinator, auto request) {
    return check_recovery_copy(coordinator.get_group(), std::move(request));
  });
  add_rpc_handler<pb::RequestGrant>(context, election, [](RecoveryCoordinator& coordinator, auto request) {
    return coordinator.get_sequencer().request_grant(std::move(request));
  });
  add_rpc_handler<pb::WaitForActivity>(context, election, [](RecoveryCoordinator& coordinator, auto request) {
    return coordinator.get_sequencer().wait_for_activity(std::move(request));
  });
}

}  // namespace
}  // namespace coordinator

CoordinatorService::CoordinatorService(ApplianceContext& context)
    : election_(context,
                [&context, site_changes = std::make_shared<coordinator::SiteChangeCache>()](Leadership leadership) {
                  return std::make_unique<coordinator::RecoveryCoordinator>(context, std::move(leadership),
                                                                            *site_changes);
                }),
      sweeper_(context) {
  coordinator::add_admin_handlers(context, election_);
  coordinator::add_rpc_handlers(context, election_);
}

}  // namespace tidemark
