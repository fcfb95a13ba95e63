#include "coordinator/coordinator_service.h"

#include "control/pairing/paired_request.h"
#include "coordinator/archiving/archive_import.h"
#include "coordinator/archiving/archive_operations.h"
#include "coordinator/archiving/key_rotation.h"
#include "coordinator/commands/deletion_plans.h"
#include "coordinator/commands/group_operations.h"
#include "coordinator/commands/images.h"
#include "coordinator/commands/recovery_plans.h"
#include "coordinator/commands/volume_operations.h"
#include "coordinator/group_admission.h"
#include "coordinator/pairing/command_routing.h"
#include "coordinator/pairing/site_conflict.h"
#include "coordinator/pairing/standby_commands.h"
#include "coordinator/pairing/standby_group.h"
#include "coordinator/pairing/switchover.h"
#include "coordinator/placement/copy_placement.h"
#include "coordinator/points/bookmark_creation.h"
#include "coordinator/points/bookmarks.h"
#include "coordinator/points/point_operations.h"
#include "coordinator/points/point_resolver.h"
#include "coordinator/recovery_coordinator.h"
#include "coordinator/workflows/acceptance_salvage.h"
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
    {"archive.import", import_archive},
    {"group.delete", delete_group},
    {"image.close", close_image},
});

constexpr auto kGroupOperations = std::to_array<std::pair<const char*, GroupOperation>>({
    {kDefinitionOperation, show_group_definition},
    {"group.update", update_group},
    {"group.lock", lock_group},
    {"archive.scrub", scrub_archive},
    {"group.pause", pause_group},
    {"group.resume", resume_group},
    {"volume.add", add_volumes},
    {"volume.grow", grow_volume},
    {"point.list", list_points},
    {"point.writes", list_point_writes},
    {"point.resolve", show_resolved_point},
    {kCurrentPointOperation, grant_failed_over_point},
    {"bookmark.create", create_bookmark},
    {"bookmark.hold", hold_bookmark},
    {"bookmark.list", list_bookmarks},
    {"bookmark.delete", delete_bookmark},
    {"image.open", open_image},
    {"image.list", list_images},
    {"standby.add", add_standby_hosts},
    {"standby.remove", remove_standby_hosts},
    {"salvage.list", list_salvage_images},
    {"salvage.open", open_salvage_image},
    {"salvage.delete", delete_salvage_image},
});

constexpr auto kWorkflowOperations = std::to_array<std::pair<const char*, WorkflowOperation>>({
    {"failover", &WorkflowRunner::fail_over},
    {"rollback", &WorkflowRunner::roll_back},
    {"failback", &WorkflowRunner::fail_back},
    {"switchover", &WorkflowRunner::switch_over},
    {"volume.remove", &WorkflowRunner::remove_volume},
    {"copy.declare_lost", &WorkflowRunner::declare_appliance_lost},
});

struct GroupGuard {
  const char* operation = nullptr;
  Task<Result<CommandPlan>> (*compute_plan)(GroupContext&, AdminRequest) = nullptr;
  Task<Result<ClientList>> (*list_clients)(GroupContext&, AdminRequest) = nullptr;
};

constexpr auto kGroupGuards = std::to_array<GroupGuard>({
    {"group.update", describe_group_update_plan},
    {"group.lock", describe_lock_plan},
    {"group.delete", describe_group_deletion_plan, list_group_deletion_clients},
    {"volume.remove", describe_volume_removal_plan},
    {"bookmark.delete", describe_bookmark_deletion_plan},
    {"salvage.delete", describe_salvage_deletion_plan},
    {"failover", describe_failover_plan, list_failover_clients},
    {"rollback", describe_rollback_plan},
    {"failback", describe_failback_plan},
    {"switchover", describe_switchover_plan},
    {"standby.remove", describe_standby_removal_plan},
    {"group.takeover", describe_takeover_plan},
    {"copy.declare_lost", describe_copy_loss_plan, list_copy_loss_clients},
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
Task<Result<Json>> run_in_direction(Start start, RecoveryCoordinator& coordinator, AdminRequest request) {
  const auto command = coordinator.track_command();
  GroupContext& group = coordinator.get_group();
  if (!group.store.get_commands().contains_command(request)) {
    CO_RETURN_IF_ERROR(check_direction_may_run(group, request));
    if (belongs_to_paired_direction(group, request))
      co_return co_await forward_to_paired_direction(group, std::move(request));
  }
  co_return co_await start(coordinator, std::move(request));
}

template <typename Start>
void add_admin_handler(ApplianceContext& context, const GroupElection& election, const char* operation, Start start) {
  context.admin.add_handler(operation, [&election, start](const AdminRequest& request) {
    return run_on_coordinator(election, request.get_argument("group"), request,
                              std::bind_front(run_in_direction<Start>, start));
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
  context.admin.add_handler("group.create", std::bind_front(&GroupAdmission::admit_and_create_group,
                                                            std::make_shared<GroupAdmission>(context)));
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
  add_admin_handler(context, election, "group.takeover", [](RecoveryCoordinator& coordinator, AdminRequest request) {
    return take_over_group(coordinator.get_group(), coordinator.get_workflows(), std::move(request));
  });
  add_admin_handler(context, election, "group.status",
                    [](RecoveryCoordinator& coordinator, const AdminRequest&) { return coordinator.get_status(); });
}

Task<Result<CommandPlan>> compute_plan_in_direction(GroupGuard guard, GroupContext& group, AdminRequest request) {
  CO_RETURN_IF_ERROR(check_direction_may_run(group, request));
  if (!belongs_to_paired_direction(group, request)) co_return co_await guard.compute_plan(group, std::move(request));
  co_return co_await fetch_paired_plan(group, std::move(request));
}

void add_admin_guards(ApplianceContext& context, const GroupElection& election) {
  const auto bind_group = [&election](auto function) {
    return [&election, function](const AdminRequest& request) {
      return run_on_coordinator(election, request.get_argument("group"), request,
                                [function](RecoveryCoordinator& coordinator, AdminRequest routed_request) {
                                  return function(coordinator.get_group(), std::move(routed_request));
                                });
    };
  };
  for (const GroupGuard& entry : kGroupGuards) {
    CommandGuard guard{bind_group(std::bind_front(compute_plan_in_direction, entry))};
    if (entry.list_clients != nullptr) guard.list_clients = bind_group(entry.list_clients);
    context.admin.add_guard(entry.operation, std::move(guard));
  }
  context.admin.add_guard("archive.import", {describe_import_plan});
  context.admin.add_guard("image.close", {std::bind_front(describe_image_closing_plan, std::ref(context)),
                                          std::bind_front(list_image_clients, std::ref(context))});
}

void add_pair_handlers(ApplianceContext& context, const GroupElection& election) {
  add_standby_group_handlers(context);
  add_rpc_handler<pb::AcceptTakeover>(context, election, [](RecoveryCoordinator& coordinator, auto request) {
    return accept_takeover(coordinator.get_group(), coordinator.get_workflows(), request.takeover_id());
  });
  add_paired_handler<pb::RejectRemoteWrites>(context, kPairCommandTimeout, [&election](const auto& request) {
    return run_on_coordinator(election, request.group(), request, [](RecoveryCoordinator& coordinator, const auto&) {
      return reject_remote_writes(coordinator.get_group(), coordinator.get_workflows());
    });
  });
}

void add_rpc_handlers(ApplianceContext& context, const GroupElection& election) {
  add_pair_handlers(context, election);
  add_rpc_handler<pb::ExchangeGroupState>(context, election, [](RecoveryCoordinator& coordinator, auto request) {
    return coordinator.exchange_state(std::move(request));
  });
  add_rpc_handler<pb::HoldNewestPoint>(context, election, [](RecoveryCoordinator& coordinator, auto request) {
    return hold_newest_point(coordinator.get_group(), std::move(request));
  });
  add_rpc_handler<pb::DeliverBookmark>(context, election, [](RecoveryCoordinator& coordinator, auto request) {
    return accept_queued_bookmark(coordinator.get_group(), std::move(request));
  });
  add_rpc_handler<pb::CheckRecoveryCopy>(context, election, [](RecoveryCoordinator& coordinator, auto request) {
    return check_recovery_copy(coordinator.get_group(), std::move(request));
  });
  add_rpc_handler<pb::BeginAcceptanceSalvage>(context, election, [](RecoveryCoordinator& coordinator, auto request) {
    return begin_acceptance_salvage(coordinator.get_group(), std::move(request));
  });
  add_rpc_handler<pb::FinishAcceptanceSalvage>(context, election, [](RecoveryCoordinator& coordinator, auto request) {
    return finish_acceptance_salvage(coordinator.get_group(), std::move(request));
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
    : election_(
          context,
          [&context, site_balancer = std::make_shared<coordinator::SiteBalancer>(context)](Leadership leadership) {
            return std::make_unique<coordinator::RecoveryCoordinator>(context, std::move(leadership), *site_balancer);
          }),
      sweeper_(context) {
  coordinator::add_admin_handlers(context, election_);
  coordinator::add_admin_guards(context, election_);
  coordinator::add_rpc_handlers(context, election_);
  coordinator::add_key_rotation_handlers(context);
}

}  // namespace tidemark
