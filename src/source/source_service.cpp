#include "source/source_service.h"

#include "control/pairing/paired_request.h"
#include "protocol/pair_epoch.h"
#include "source/attachments.h"
#include "source/bookmark_queue.h"
#include "source/command_plans.h"
#include "source/consistent_points.h"
#include "source/group_discovery.h"
#include "source/host_operations.h"
#include "source/host_registry.h"
#include "source/restart_witness.h"
#include "source/takeover.h"
#include "source/write_stop.h"

namespace tidemark {
namespace {

template <typename Start>
Task<Result<Json>> run_if_active(SourceCoordinator& coordinator, AdminRequest request, Start start) {
  const SourceGroupState& state = coordinator.get_state();
  if (request.operation != "group.status" && is_standby(*state.get_spec(), state.get_ordering()->activation())) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "operation={} does not apply to the standby hosts of group={}; see `group status`",
                         request.operation, state.leadership.group);
  }
  const auto command = coordinator.track_command();
  co_return co_await start(coordinator, request);
}

}  // namespace

SourceService::SourceService(ApplianceContext& context)
    : context_(context), relay_(context), election_(context, [this](Leadership leadership) {
        return std::make_unique<SourceCoordinator>(context_, std::move(leadership), *grant_table_, watermark_budget_,
                                                   transfers_);
      }) {
  add_host_registry(context);
  add_rpc_handlers();
  add_grant_handlers();
  add_admin_handlers();
  add_pair_handlers();
  context.admin.add_handler(kReservationOperation, std::bind_front(reserve_points, std::ref(context)));
  add_source_guards(context.admin, election_);
  tasks_.spawn(follow_recovery_groups(context));
  tasks_.spawn(witness_host_restarts(context));
}

template <typename Start>
std::invoke_result_t<Start, SourceCoordinator&> SourceService::run_on_coordinator(std::string group, Start start) {
  CO_ASSIGN_OR_RETURN(auto* coordinator, election_.find_coordinator<SourceCoordinator>(group));
  co_return co_await run_in_scope(coordinator->get_scope(), start(*coordinator));
}

void SourceService::add_rpc_handlers() {
  RpcDispatcher& dispatcher = context_.dispatcher;
  dispatcher.add_handler<pb::GetRelayLoad>(Access::kNodes, std::bind_front(&SourceService::serve_load_request, this));
  dispatcher.add_handler<pb::AttachHost>(Access::kNodes, [this](const pb::AttachHost& request, CallContext& call) {
    return run_on_coordinator(request.group(), [request, &call](SourceCoordinator& coordinator) {
      return attach_host(coordinator.get_state(), coordinator.get_attachment_queue(), call.connection, request);
    });
  });
  dispatcher.add_handler<pb::SyncHost>(Access::kNodes, [this](const pb::SyncHost& request, CallContext& call) {
    return run_on_coordinator(request.group(), [request, &call](SourceCoordinator& coordinator) {
      return sync_host(coordinator.get_state(), call.connection, request);
    });
  });
  dispatcher.add_handler<pb::DetachHost>(Access::kNodes, [this](const pb::DetachHost& request, CallContext& call) {
    return run_on_coordinator(request.group(), [request, &call](SourceCoordinator& coordinator) {
      return detach_host(coordinator.get_state(), call.peer.name, request);
    });
  });
  dispatcher.add_handler<pb::RunHostOperation>(
      Access::kAppliances, [this](const pb::RunHostOperation& request, CallContext&) {
        return run_on_coordinator(request.group(), [request](SourceCoordinator& coordinator) {
          return forward_volume_operation(coordinator.get_state(), request);
        });
      });
  dispatcher.add_handler<pb::ListProductionClients>(
      Access::kAppliances, [this](const pb::ListProductionClients& request, CallContext&) {
        return run_on_coordinator(request.group(), [request](SourceCoordinator& coordinator) {
          return collect_host_clients(coordinator.get_state(), request);
        });
      });
  dispatcher.add_handler<pb::HoldWrites>(Access::kAppliances, [this](const pb::HoldWrites& request, CallContext&) {
    return run_on_coordinator(
        request.group(), [request](SourceCoordinator& coordinator) { return hold_group_writes(coordinator, request); });
  });
  dispatcher.add_handler<pb::ReleaseWrites>(
      Access::kAppliances, [this](const pb::ReleaseWrites& request, CallContext&) {
        return run_on_coordinator(request.group(), [request](SourceCoordinator& coordinator) {
          return release_group_writes(coordinator, request);
        });
      });
  dispatcher.add_handler<pb::ConfirmWriteStop>(
      Access::kAppliances, [this](const pb::ConfirmWriteStop& request, CallContext&) {
        return run_on_coordinator(request.group(), [request](SourceCoordinator& coordinator) {
          return confirm_write_stop(coordinator.get_state(), request);
        });
      });
}

void SourceService::add_grant_handlers() {
  RpcDispatcher& dispatcher = context_.dispatcher;
  dispatcher.add_immediate_handler<pb::RequestGrant>(std::bind_front(&GrantTable::try_grant, grant_table_));
  dispatcher.add_immediate_handler<pb::ProbeLatency>(
      [](const auto&, const auto&) { return pb::ProbeLatency::Reply(); });
  dispatcher.add_handler<pb::ReportSlowGrants>(Access::kNodes,
                                               std::bind_front(&SourceService::serve_slow_grant_report, this));
  dispatcher.add_handler<pb::RequestGrant>(Access::kNodes, std::bind_front(&SourceService::serve_grant, this));
  dispatcher.add_handler<pb::ReleaseSequencer>(Access::kAppliances,
                                               std::bind_front(&SourceService::serve_sequencer_release, this));
  dispatcher.add_handler<pb::WaitForActivity>(Access::kNodes,
                                              std::bind_front(&SourceService::serve_activity_wait, this));
}

void SourceService::add_admin_handlers() {
  const auto add_handler = [this](const std::string& operation, auto start) {
    context_.admin.add_handler(operation, [this, start](const AdminRequest& request) {
      return run_on_coordinator(request.get_argument("group"), [start, request](SourceCoordinator& coordinator) {
        return run_if_active(coordinator, request, start);
      });
    });
  };
  add_handler("group.status",
              [](SourceCoordinator& coordinator, const AdminRequest&) { return coordinator.get_status(); });
  add_handler("group.set_mode", std::mem_fn(&SourceCoordinator::set_mode));
  add_handler("group.unblock", [](SourceCoordinator& coordinator, const AdminRequest& request) {
    return unblock_hosts(coordinator.get_state(), request);
  });
  add_handler("group.discard_backlog", [](SourceCoordinator& coordinator, const AdminRequest& request) {
    return discard_backlog(coordinator.get_state(), request);
  });
  add_handler(kCurrentPointOperation, grant_current_point);
  add_handler(kBookmarkEnqueueOperation, [](SourceCoordinator& coordinator, const AdminRequest& request) {
    return enqueue_bookmark(coordinator.get_state(), request);
  });
  add_handler(kQueuedBookmarkListOperation, [](SourceCoordinator& coordinator, const AdminRequest& request) {
    return list_queued_bookmarks(coordinator.get_state(), request);
  });
  add_handler("verify", [](SourceCoordinator& coordinator, const AdminRequest& request) {
    return verify_group(coordinator.get_state(), request);
  });
  add_handler("volume.accept", [](SourceCoordinator& coordinator, const AdminRequest& request) {
    return accept_volume(coordinator.get_state(), request);
  });
}

void SourceService::add_pair_handlers() {
  add_standby_group_forwarding(context_);
  add_paired_handler<pb::ExchangePairState>(
      context_, Access::kPairedAppliances, kPairExchangeTimeout, [this](const pb::ExchangePairState& request) {
        return run_on_coordinator(request.group(), [request](SourceCoordinator& coordinator) {
          return coordinator.get_pair_link().exchange_state(request);
        });
      });
  context_.dispatcher.add_handler<pb::FollowPairedJournal>(
      Access::kNodes, [this](const pb::FollowPairedJournal& request, CallContext& call) {
        return run_on_coordinator(request.group(), [request, &call](SourceCoordinator& coordinator) {
          return coordinator.get_pair_link().serve_standby_host(call.peer.name, request);
        });
      });
  const auto bind_coordinator = [this](auto function) {
    return [this, function](const AdminRequest& request) {
      return run_on_coordinator(request.get_argument("group"), [function, request](SourceCoordinator& coordinator) {
        return function(coordinator.get_state(), coordinator.get_pair_link(), request);
      });
    };
  };
  context_.admin.add_handler("group.takeover", bind_coordinator(take_over_group));
  context_.admin.add_guard("group.takeover", {bind_coordinator(describe_takeover_plan)});
}

Result<SourceCoordinator*> SourceService::find_sequencing_coordinator(const std::string& group,
                                                                      const PeerIdentity& peer) {
  ASSIGN_OR_RETURN(auto* coordinator, election_.find_coordinator<SourceCoordinator>(group));
  if (peer.role == Role::kSplitter && !coordinator->has_host(peer.name)) {
    return make_error(ErrorCode::kPermissionDenied, "host={} is not attached to group={}", peer.name, group);
  }
  return coordinator;
}

Task<ReplyResult<pb::RequestGrant>> SourceService::serve_grant(pb::RequestGrant request, CallContext& call) {
  const bool is_host = call.peer.role == Role::kSplitter;
  if (is_host && transfers_.is_transferring(request.group()))
    co_return co_await transfers_.serve_grant(std::move(request), call.peer.name);
  CO_ASSIGN_OR_RETURN(auto* coordinator, find_sequencing_coordinator(request.group(), call.peer));
  auto grant = is_host ? coordinator->grant_to_host(request, call.peer.name) : coordinator->request_grant(request);
  co_return co_await run_in_scope(coordinator->get_scope(), std::move(grant));
}

// The request can arrive before this appliance's mirror has the successor's leader record.
Task<ReplyResult<pb::ReleaseSequencer>> SourceService::serve_sequencer_release(pb::ReleaseSequencer request,
                                                                               CallContext& call) {
  const auto coordinator = election_.find_coordinator<SourceCoordinator>(request.group());
  if (coordinator && (*coordinator)->get_state().leadership.guard.revision < request.leader_revision())
    (*coordinator)->offer_sequencer();
  co_return transfers_.release_sequencer(request.group(), call.peer.name);
}

Task<ReplyResult<pb::ReportSlowGrants>> SourceService::serve_slow_grant_report(pb::ReportSlowGrants request,
                                                                               CallContext& call) {
  CO_ASSIGN_OR_RETURN(auto* coordinator, find_sequencing_coordinator(request.group(), call.peer));
  latency_monitor_.handle_slow_grants(coordinator->get_state(), call.peer.name,
                                      request.has_stalled() || request.has_timed_out());
  co_return pb::ReportSlowGrants::Reply();
}

Task<ReplyResult<pb::WaitForActivity>> SourceService::serve_activity_wait(pb::WaitForActivity request,
                                                                          CallContext& call) {
  CO_ASSIGN_OR_RETURN(auto* coordinator, find_sequencing_coordinator(request.group(), call.peer));
  co_return co_await run_in_scope(coordinator->get_scope(), coordinator->wait_for_activity(std::move(request)));
}

Task<ReplyResult<pb::GetRelayLoad>> SourceService::serve_load_request(pb::GetRelayLoad /*request*/,
                                                                      CallContext& /*call*/) {
  pb::GetRelayLoad::Reply reply;
  reply.set_bytes_per_second(relay_load_.measure_load(relay_.get_forwarded_bytes(), grant_table_->get_grant_count(),
                                                      context_.runtime.get_monotonic_time()));
  co_return reply;
}

}  // namespace tidemark
