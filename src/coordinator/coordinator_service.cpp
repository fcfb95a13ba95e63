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
#include "coordinator/pairing/paired_rollback.h"
#include "coordinator/pairing/paired_settings.h"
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
#include "relay/relay.pb.h"

namespace tidemark {
namespace coordinator {
namespace {

using SiteOperation = Task<Result<Json>> (*)(ApplianceContext&, AdminRequest);
using GroupOperation = Task<Result<Json>> (*)(RecoveryCoordinator&, AdminRequest);
using WorkflowOperation = Task<Result<Json>> (WorkflowRunner::*)(AdminRequest);

// Calls `Function` with the coordinator's group, and with the paired direction if it has a parameter for that.
template <auto Function>
auto invoke_on_group(RecoveryCoordinator& coordinator, AdminRequest request) {
  if constexpr (std::is_invocable_v<decltype(Function), RestorableGroup&, AdminRequest>) {
    return Function(coordinator.get_group(), std::move(request));
  } else {
    return Function(coordinator.get_group(), coordinator.get_paired_direction(), std::move(request));
  }
}

constexpr auto kSiteOperations = std::to_array<std::pair<const char*, SiteOperation>>({
    {"archive.import", import_archive},
    {"group.delete", delete_group},
    {kPreparationOperation, prepare_group},
    {"image.close", close_image},
});

constexpr auto kGroupOperations = std::to_array<std::pair<const char*, GroupOperation>>({
    {kDefinitionOperation, invoke_on_group<show_group_definition>},
    {kBarrierOperation, invoke_on_group<commit_barrier>},
    {"group.update", invoke_on_group<update_group>},
    {"group.lock", invoke_on_group<lock_group>},
    {"group.pause", invoke_on_group<pause_group>},
    {"group.resume", invoke_on_group<resume_group>},
    {"volume.add", invoke_on_group<add_volumes>},
    {"volume.grow", invoke_on_group<grow_volume>},
    {"point.list", invoke_on_group<list_points>},
    {"point.writes", invoke_on_group<list_point_writes>},
    {"point.resolve", invoke_on_group<show_resolved_point>},
    {kCurrentPointOperation, invoke_on_group<grant_failed_over_point>},
    {"bookmark.create", invoke_on_group<create_bookmark>},
    {"bookmark.hold", invoke_on_group<hold_bookmark>},
    {"bookmark.list", invoke_on_group<list_bookmarks>},
    {"bookmark.delete", invoke_on_group<delete_bookmark>},
    {"image.open", invoke_on_group<open_image>},
    {"image.list", invoke_on_group<list_images>},
    {"standby.add", invoke_on_group<add_standby_hosts>},
    {"standby.remove", invoke_on_group<remove_standby_hosts>},
    {"salvage.list", invoke_on_group<list_salvage_images>},
    {"salvage.open", invoke_on_group<open_salvage_image>},
    {"salvage.delete", invoke_on_group<delete_salvage_image>},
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
  Task<Result<CommandPlan>> (*compute_plan)(RecoveryCoordinator&, AdminRequest) = nullptr;
  Task<Result<ClientList>> (*list_clients)(RecoveryCoordinator&, AdminRequest) = nullptr;
};

constexpr auto kGroupGuards = std::to_array<GroupGuard>({
    {"group.update", invoke_on_group<describe_group_update_plan>},
    {"group.lock", invoke_on_group<describe_lock_plan>},
    {"group.delete", invoke_on_group<describe_group_deletion_plan>, invoke_on_group<list_group_deletion_clients>},
    {"volume.remove", invoke_on_group<describe_volume_removal_plan>},
    {"bookmark.delete", invoke_on_group<describe_bookmark_deletion_plan>},
    {"salvage.delete", invoke_on_group<describe_salvage_deletion_plan>},
    {"failover", invoke_on_group<describe_failover_plan>, invoke_on_group<list_failover_clients>},
    {"rollback", invoke_on_group<describe_rollback_plan>},
    {"failback", invoke_on_group<describe_failback_plan>},
    {"switchover", invoke_on_group<describe_switchover_plan>},
    {"standby.remove", invoke_on_group<describe_standby_removal_plan>},
    {"group.takeover", invoke_on_group<describe_takeover_plan>},
    {"copy.declare_lost", invoke_on_group<describe_copy_loss_plan>, invoke_on_group<list_copy_loss_clients>},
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
  ReplicatedGroup& group = coordinator.get_group();
  const PairedDirection& paired = coordinator.get_paired_direction();
  if (!group.store.get_commands().contains_command(request)) {
    CO_RETURN_IF_ERROR(check_direction_may_run(group, paired, request));
    if (belongs_to_paired_direction(group, paired, request))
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

// Like add_rpc_handler, for a request that may reach any appliance of the site.
template <typename Request, typename Start>
void add_routed_handler(ApplianceContext& context, const GroupElection& election, Access access, Duration timeout,
                        Start start) {
  add_paired_handler<Request>(context, access, timeout, [&election, start](const Request& request) {
    return run_on_coordinator(election, request.group(), request, start);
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
    add_admin_handler(context, election, name, operation);
  }
  for (const auto& [name, operation] : kWorkflowOperations) {
    add_admin_handler(context, election, name, [operation](RecoveryCoordinator& coordinator, AdminRequest request) {
      return (coordinator.get_workflows().*operation)(std::move(request));
    });
  }
  add_admin_handler(context, election, "group.takeover", [](RecoveryCoordinator& coordinator, AdminRequest request) {
    return take_over_group(coordinator.get_group(), coordinator.get_paired_direction(), coordinator.get_workflows(),
                           std::move(request));
  });
  add_admin_handler(context, election, "archive.scrub", [](RecoveryCoordinator& coordinator, AdminRequest request) {
    return scrub_archive(coordinator.get_group(), coordinator.get_archive_progress(), std::move(request));
  });
  add_admin_handler(context, election, "group.status",
                    [](RecoveryCoordinator& coordinator, const AdminRequest&) { return coordinator.get_status(); });
}

Task<Result<CommandPlan>> compute_plan_in_direction(GroupGuard guard, RecoveryCoordinator& coordinator,
                                                    AdminRequest request) {
  ReplicatedGroup& group = coordinator.get_group();
  const PairedDirection& paired = coordinator.get_paired_direction();
  CO_RETURN_IF_ERROR(check_direction_may_run(group, paired, request));
  if (!belongs_to_paired_direction(group, paired, request))
    co_return co_await guard.compute_plan(coordinator, std::move(request));
  co_return co_await fetch_paired_plan(group, std::move(request));
}

void add_admin_guards(ApplianceContext& context, const GroupElection& election) {
  const auto bind_group = [&election](auto function) {
    return [&election, function](const AdminRequest& request) {
      return run_on_coordinator(election, request.get_argument("group"), request,
                                [function](RecoveryCoordinator& coordinator, AdminRequest routed_request) {
                                  return function(coordinator, std::move(routed_request));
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

Task<ReplyResult<pb::ChargePairedUsage>> forward_paired_usage(ApplianceContext& context,
                                                              pb::ChargePairedUsage request) {
  RpcCaller& route = context.router.get_coordinator_route(Site::kSource, request.group());
  co_return co_await route.call(request, kPairExchangeTimeout);
}

void add_pair_handlers(ApplianceContext& context, const GroupElection& election) {
  add_standby_group_handlers(context);
  context.dispatcher.add_handler<pb::ChargePairedUsage>(Access::kPairedAppliances,
                                                        [&context](const pb::ChargePairedUsage& request, CallContext&) {
                                                          return forward_paired_usage(context, request);
                                                        });
  add_rpc_handler<pb::AcceptTakeover>(context, election, [](RecoveryCoordinator& coordinator, auto request) {
    return accept_takeover(coordinator.get_group(), coordinator.get_workflows(), request.takeover_id());
  });
  // The source site's appliances forward these two.
  add_routed_handler<pb::CheckPairedSettings>(
      context, election, Access::kAppliances, kPairExchangeTimeout, [](RecoveryCoordinator& coordinator, auto request) {
        return check_paired_settings(coordinator.get_group(), std::move(request));
      });
  add_routed_handler<pb::ResolvePairedPoint>(context, election, Access::kAppliances, kPairCommandTimeout,
                                             [](RecoveryCoordinator& coordinator, const auto& request) {
                                               return resolve_point_for_paired_direction(coordinator.get_group(),
                                                                                         from_proto(request.gsn()));
                                             });
  add_routed_handler<pb::RejectRemoteWrites>(context, election, Access::kPairedAppliances, kPairCommandTimeout,
                                             [](RecoveryCoordinator& coordinator, const auto&) {
                                               return reject_remote_writes(coordinator.get_group(),
                                                                           coordinator.get_paired_direction(),
                                                                           coordinator.get_workflows());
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
    : prober_(context),
      election_(context,
                [this, &context,
                 site_balancer = std::make_shared<coordinator::SiteBalancer>(context)](Leadership leadership) {
                  return std::make_unique<coordinator::RecoveryCoordinator>(context, std::move(leadership),
                                                                            *site_balancer, prober_);
                }),
      sweeper_(context) {
  coordinator::add_admin_handlers(context, election_);
  coordinator::add_admin_guards(context, election_);
  coordinator::add_rpc_handlers(context, election_);
  coordinator::add_key_rotation_handlers(context);
}

}  // namespace tidemark
