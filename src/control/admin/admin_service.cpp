#include "control/admin/admin_service.h"

#include "base/units.h"
#include "control/admin/command_order.h"
#include "control/admin/operation_call.h"
#include "control/admin/relative_time.h"
#include "control/monitoring/group_health.h"
#include "control/store/keys.h"
#include "control/store/mirror_confirmation.h"
#include "protocol/catalog.pb.h"
#include "protocol/group.pb.h"

namespace tidemark {
namespace {

// How long a request waits for a responsible appliance, for example during an election.
constexpr Duration kRoutingTimeout = 8s;
constexpr Duration kAdminServiceRetryDelay = 50ms;
constexpr Duration kRevisionTimeout = 1s;
// A command runs without its stored start after this long, because some commands need no etcd.
constexpr Duration kStartEventTimeout = 500ms;
// Half of an event's message, which leaves room for the outcome.
constexpr size_t kMaximumRecordedArgumentBytes = 500;

bool is_read_only(const AdminOperation& operation, const AdminRequest& request) {
  return operation.is_read_only() || request.is_dry_run();
}

bool is_destructive_request(const AdminOperation& operation, const AdminRequest& request) {
  return operation.is_destructive || request.has_flag(kOverwriteArgument);
}

bool may_repeat(const AdminOperation& operation, const AdminRequest& request, const Error& error) {
  if (is_read_only(operation, request)) return is_retryable(error);
  return error.code == ErrorCode::kWrongNode || (operation.is_repeatable() && error.code == ErrorCode::kUnavailable);
}

bool is_lookup_error(const Error& error) {
  return error.code == ErrorCode::kNotFound || error.code == ErrorCode::kAlreadyExists ||
         error.code == ErrorCode::kPointNotOffered;
}

Status check_coordinator(const ApplianceConfig& config, const Router& router, const std::string& group) {
  if (router.find_coordinator(config.site, group) == config.name) return {};
  return make_error(ErrorCode::kWrongNode, "appliance={} does not coordinate group={}", config.name, group);
}

std::string describe_unconfirmed_coordinator(const ApplianceConfig& config, const std::string& group) {
  return fmt::format("appliance={} cannot confirm that it still coordinates group={}, because it does not reach etcd",
                     config.name, group);
}

Site get_target_site(const AdminOperation& operation, const AdminRequest& request, Site own_site) {
  if (operation.site) return *operation.site;
  const std::optional<std::string> site = request.find_argument("site");
  if (!site) return own_site;
  return *site == get_site_name(Site::kSource) ? Site::kSource : Site::kRecovery;
}

}  // namespace

std::string describe_lost_group(const pb::CatalogLabel& label) {
  return fmt::format(
      "group={} does not exist in the recovery site's etcd, but appliance={} has its catalog; start etcd on its "
      "current data, or run `tidemark site recover --site recovery`",
      label.group(), label.appliance());
}

AdminService::AdminService(Runtime& runtime, const ApplianceConfig& config, ControlMirror& mirror, Router& router,
                           EventLog& events, RpcDispatcher& dispatcher)
    : runtime_(runtime), config_(config), mirror_(mirror), router_(router), events_(events) {
  dispatcher.add_handler<pb::RunAdminOperation>(
      Access::kAppliances,
      [this](pb::RunAdminOperation message, CallContext&) { return serve_forwarded_request(std::move(message)); });
  add_handler(kRevisionOperation, [this](const AdminRequest&) { return get_revision(); });
}

void AdminService::add_handler(const std::string& operation, Handler handler) {
  const bool is_new = handlers_.emplace(operation, std::move(handler)).second;
  TIDEMARK_CHECK(is_new && find_admin_operation(operation) != nullptr, "operation={} is unknown or has a handler",
                 operation);
}

void AdminService::add_guard(const std::string& operation, CommandGuard guard) {
  const bool is_new = guards_.emplace(operation, std::move(guard)).second;
  const AdminOperation* definition = find_admin_operation(operation);
  TIDEMARK_CHECK(is_new && definition != nullptr && definition->has_plan(),
                 "operation={} has no dry run, or already has a guard", operation);
}

Task<Result<Json>> AdminService::execute(AdminRequest request) {
  CO_ASSIGN_OR_RETURN(const AdminOperation* operation, validate_admin_request(request));
  request.operation_id = parse_count(request.get_argument(kOperationIdArgument)).value_or(runtime_.generate_random());
  const bool needs_revision = operation->needs_base_revision() && !request.is_dry_run();
  if (!needs_revision) request.base_revision = 0;
  const bool lacks_revision = needs_revision && request.base_revision == 0;
  co_return co_await run_in_scope(tasks_, lacks_revision ? route_at_current_revision(*operation, std::move(request))
                                                         : route_request(*operation, std::move(request)));
}

Task<Result<Json>> AdminService::route_at_current_revision(const AdminOperation& operation, AdminRequest request) {
  if (get_target_site(operation, request, config_.site) == config_.site)
    resolve_relative_time(request.arguments, runtime_.get_wall_time());
  const auto route = [this](AdminRequest part) {
    const AdminOperation& part_operation = *find_admin_operation(part.operation);
    return route_request(part_operation, std::move(part));
  };
  co_return co_await execute_at_current_revision(runtime_, route, std::move(request));
}

// An outdated revision is safe: it can only cause a conflict.
Task<Result<Json>> AdminService::get_revision() {
  if (mirror_.is_current()) std::ignore = co_await run_with_timeout(runtime_, kRevisionTimeout, mirror_.synchronize());
  co_return Json{{"revision", encode_revision(mirror_)}};
}

Task<Result<Json>> AdminService::route_request(const AdminOperation& operation, AdminRequest request) {
  const bool is_target_site = get_target_site(operation, request, config_.site) == config_.site;
  if (is_target_site) resolve_relative_time(request.arguments, runtime_.get_wall_time());
  const bool is_audited = !is_read_only(operation, request) && is_target_site && operation.name != kBarrierOperation;
  EventLog::EventKey start_key;
  // A reservation commits nothing, and an application may be frozen during it.
  if (is_audited && operation.name != kReservationOperation) {
    start_key = record_request(request, "started");
    if (mirror_.is_current()) co_await events_.wait_until_stored(start_key, kStartEventTimeout);
  }
  Result<Json> result = co_await route_until_answered(operation, request);
  if (is_audited) record_result(operation, request, result, std::move(start_key));
  co_return result;
}

// The result replaces the event of the start, unless the request is destructive.
void AdminService::record_result(const AdminOperation& operation, const AdminRequest& request,
                                 const Result<Json>& result, EventLog::EventKey start_key) {
  const bool is_destructive = is_destructive_request(operation, request);
  if (is_destructive) start_key.reset();
  if (!result) {
    const std::string& message = result.error().message;
    record_request(request, (message.ends_with(kUnknownOutcomeAdvice) ? "unknown: " : "failed: ") + message,
                   /*is_destructive=*/false, std::move(start_key));
    return;
  }
  const auto consequences = result->value(kConsequencesField, std::vector<std::string>());
  record_request(request,
                 consequences.empty() ? "succeeded" : fmt::format("succeeded: {}", fmt::join(consequences, " ")),
                 is_destructive || !consequences.empty(), std::move(start_key));
}

EventLog::EventKey AdminService::record_request(const AdminRequest& request, std::string_view outcome,
                                                bool is_destructive, EventLog::EventKey replaced_key) {
  Json arguments = request.arguments;
  arguments.erase(kOperationIdArgument);
  arguments.erase(kCallerProcessesArgument);
  arguments.erase(kArchiveKeysArgument);
  std::string text = serialize_json(arguments);
  if (text.size() > kMaximumRecordedArgumentBytes) text = text.substr(0, kMaximumRecordedArgumentBytes) + "...";
  return events_.record_event(request.get_argument("group"), request.operation, fmt::format("{} {}", text, outcome),
                              request.principal, is_destructive, std::move(replaced_key));
}

Task<Result<Json>> AdminService::route_until_answered(const AdminOperation& operation, const AdminRequest& request) {
  const auto get_leader_revision = [&] {
    return mirror_.get_value<pb::LeaderRecord>(kLeaderPrefix + request.get_argument("group")).revision;
  };
  // The timeout runs from the first failure under the current coordinator, which can be hours after the start.
  std::optional<int64_t> failed_leader_revision;
  MonotonicTime deadline;
  bool may_have_begun = false;
  while (true) {
    const int64_t leader_revision = get_leader_revision();
    Result<Json> result = co_await try_route_request(operation, request);
    if (result || !may_repeat(operation, request, result.error()))
      co_return report_unknown_outcome(request, std::move(result));
    // Its caller has asked the other site too, and every command waits for the answers.
    if (operation.name == kDirectionListOperation) co_return result;
    // A refusal lasts until the operator acts, and a client waits only briefly for the second site's status.
    if (operation.is_read_only() && !mirror_.is_loaded() && !mirror_.get_store_status()) co_return result;
    may_have_begun |= !is_read_only(operation, request) && result.error().code != ErrorCode::kWrongNode;
    if (std::exchange(failed_leader_revision, leader_revision) != leader_revision) {
      deadline = runtime_.get_monotonic_time() + kRoutingTimeout;
    }
    if (runtime_.get_monotonic_time() >= deadline && get_leader_revision() == leader_revision) {
      // An appliance that reaches etcd may know a newer coordinator. With etcd, this one would have replaced a
      // coordinator that had failed, so the others probably reach it.
      const std::string coordinator = router_.find_coordinator(config_.site, request.get_argument("group"));
      const bool is_cut_off = !mirror_.is_current() || (!coordinator.empty() && !router_.is_reachable(coordinator));
      const bool is_wrong_node = mirror_.is_current()
                                     ? is_cut_off && !may_have_begun && result.error().code == ErrorCode::kWrongNode
                                     : is_read_only(operation, request);
      const Site site = get_target_site(operation, request, config_.site);
      result = make_error(is_wrong_node ? ErrorCode::kWrongNode : ErrorCode::kUnavailable,
                          "the {} site cannot run operation={} now: {}{}", get_site_name(site), operation.name,
                          result.error().message, is_cut_off && site == config_.site ? kCutOffPhrase : "");
      co_return may_have_begun ? report_unknown_outcome(request, std::move(result)) : result;
    }
    co_await sleep_for(runtime_, kAdminServiceRetryDelay);
  }
}

Task<Result<Json>> AdminService::try_route_request(const AdminOperation& operation, const AdminRequest& request) {
  const Site site = get_target_site(operation, request, config_.site);
  if (site != config_.site) {
    RpcCaller& route = router_.get_site_route(site);
    CO_RETURN_IF_ERROR(co_await check_reachability(route, kOperationPingTimeout));
    co_return co_await forward_request(route, request, false);
  }
  if (operation.name == kSiteRecoveryOperation) co_return co_await run_handler(operation, request);
  if (!mirror_.is_loaded()) {
    if (const Status& status = mirror_.get_store_status(); !status)
      co_return std::unexpected(Error{ErrorCode::kWrongNode, status.error().message});
    co_return make_error(ErrorCode::kWrongNode, "appliance={} has not reached etcd yet", config_.name);
  }
  if (operation.target == OperationTarget::kAnyAppliance) co_return co_await run_handler(operation, request);
  const std::string group = request.get_argument("group");
  CO_ASSIGN_OR_RETURN(const std::string coordinator, co_await find_group_coordinator(group));
  if (coordinator == config_.name) co_return co_await run_handler(operation, request);
  RpcCaller& route = router_.get_any_route(site, coordinator);
  CO_RETURN_IF_ERROR(co_await check_reachability(route, kOperationPingInterval));
  co_return co_await wait_for_first(forward_request(route, request, true),
                                    fail_on_coordinator_change(group, coordinator));
}

std::vector<pb::CatalogLabel> AdminService::list_local_lost_groups() const {
  return list_lost_groups_ ? list_lost_groups_() : std::vector<pb::CatalogLabel>();
}

Task<Result<std::string>> AdminService::find_group_coordinator(const std::string& group) {
  const auto has_group = [&] { return mirror_.get_value<pb::GroupSpec>(kGroupPrefix + group).exists(); };
  if (!has_group()) {
    CO_RETURN_IF_ERROR(co_await mirror_.synchronize());
    // The source site learns of a new group from the recovery site's directory.
    const bool is_new =
        config_.site == Site::kSource && std::ranges::count(router_.get_remote_directory().groups(), group,
                                                            &pb::GetSiteDirectory::Reply::Group::name) != 0;
    for (const pb::CatalogLabel& label : list_local_lost_groups()) {
      if (label.group() == group) co_return std::unexpected(Error{ErrorCode::kNotFound, describe_lost_group(label)});
    }
    if (!has_group() && !is_new) {
      co_return make_error(ErrorCode::kNotFound, "group={} does not exist; `tidemark group list` shows the groups",
                           group);
    }
  }
  co_return router_.find_coordinator(config_.site, group);
}

Task<Result<Json>> AdminService::forward_request(RpcCaller& route, const AdminRequest& request, bool is_routed) {
  pb::RunAdminOperation message;
  message.set_operation(request.operation);
  message.set_arguments_json(serialize_json(request.arguments));
  message.set_principal(request.principal);
  message.set_operation_id(request.operation_id);
  message.set_is_operator(request.is_operator);
  message.set_is_routed(is_routed);
  message.set_base_revision(request.base_revision);
  co_return co_await call_operation(runtime_, route, std::move(message));
}

Task<Result<Json>> AdminService::fail_on_coordinator_change(std::string group, std::string coordinator) {
  const auto has_changed = [&] {
    const std::string current = router_.find_coordinator(config_.site, group);
    return !current.empty() && current != coordinator;
  };
  while (!has_changed()) co_await mirror_.get_change_signal(group).wait();
  co_return make_error(ErrorCode::kUnavailable, "appliance={} stopped coordinating group={} during the operation",
                       coordinator, group);
}

Task<Result<Json>> AdminService::run_handler(const AdminOperation& operation, AdminRequest request) {
  const auto handler = handlers_.find(operation.name);
  if (handler == handlers_.end()) {
    co_return make_error(ErrorCode::kInvalidArgument, "the {} site does not serve operation={}",
                         get_site_name(config_.site), operation.name);
  }
  if (request.base_revision != 0) {
    CO_ASSIGN_OR_RETURN(request.base_revision, co_await decode_revision(mirror_, request.base_revision));
  }
  if (operation.is_read_only() && operation.target != OperationTarget::kAnyAppliance) {
    co_return co_await run_coordinator_read(handler->second, std::move(request));
  }
  if (operation.is_read_only() && operation.name != kRevisionOperation) {
    co_return co_await run_site_read(handler->second, std::move(request));
  }
  const auto guard = guards_.find(operation.name);
  TIDEMARK_CHECK(operation.has_plan() == (guard != guards_.end()), "operation={} has no guard", operation.name);
  if (request.is_dry_run()) {
    const Handler plan_handler = std::bind_front(describe_plan, std::cref(guard->second));
    if (operation.target == OperationTarget::kAnyAppliance) co_return co_await plan_handler(std::move(request));
    co_return co_await run_coordinator_read(plan_handler, std::move(request));
  }
  const std::string group = request.get_argument("group");
  Result<Json> result =
      co_await (operation.has_plan() ? run_guarded_handler(guard->second, handler->second, std::move(request))
                                     : handler->second(std::move(request)));
  if (result || operation.target == OperationTarget::kAnyAppliance || !is_lookup_error(result.error()))
    co_return result;
  // Such a refusal has passed no leadership guard in etcd, so it may come from a replaced coordinator's state.
  const bool is_confirmed = co_await confirm_mirror(runtime_, config_, mirror_, router_) != MirrorConfirmation::kNone;
  CO_RETURN_IF_ERROR(check_coordinator(config_, router_, group));
  if (is_confirmed) co_return result;
  co_return std::unexpected(Error{ErrorCode::kUnavailable, describe_unconfirmed_coordinator(config_, group)});
}

// Without etcd, the other appliances can confirm the list of groups, but no other list.
Task<Result<Json>> AdminService::run_site_read(const Handler& handler, AdminRequest request) {
  const bool is_confirmed = co_await confirm_mirror(runtime_, config_, mirror_, router_) != MirrorConfirmation::kNone &&
                            (mirror_.is_current() || request.operation == "group.list");
  CO_ASSIGN_OR_RETURN(Json list, co_await handler(std::move(request)));
  if (is_confirmed) co_return list;
  TIDEMARK_PROBE("admin_list_unconfirmed");
  list[kUnconfirmedListField] = true;
  list["warnings"].push_back(
      fmt::format("appliance={} does not reach etcd, so this list may be incomplete or out of date", config_.name));
  co_return list;
}

// A change fails its leadership guard in etcd, but nothing else would stop a replaced coordinator from answering a
// read.
Task<Result<Json>> AdminService::run_coordinator_read(const Handler& handler, AdminRequest request) {
  const std::string group = request.get_argument("group");
  const MirrorConfirmation confirmation = co_await confirm_mirror(runtime_, config_, mirror_, router_);
  CO_RETURN_IF_ERROR(check_coordinator(config_, router_, group));
  const bool is_confirmed = confirmation != MirrorConfirmation::kNone;
  if (!is_confirmed) TIDEMARK_PROBE("admin_coordinator_unconfirmed");
  const std::string problem = describe_unconfirmed_coordinator(config_, group);
  if (request.operation != "group.status") {
    if (!is_confirmed) co_return std::unexpected(Error{ErrorCode::kUnavailable, problem});
    co_return co_await handler(std::move(request));
  }
  // An operator needs the status most during an outage.
  CO_ASSIGN_OR_RETURN(Json status, co_await handler(std::move(request)));
  if (confirmation == MirrorConfirmation::kByEtcd) co_return status;
  if (!is_confirmed) {
    status[kUnconfirmedCoordinatorField] = true;
    status["warnings"].push_back(problem + "; this status may be out of date");
  } else if (config_.site == Site::kRecovery) {
    status["warnings"].push_back(
        fmt::format("the recovery site's etcd, which a failover needs, has not answered appliance={}", config_.name));
  }
  if (const Status& store_status = mirror_.get_store_status(); !store_status)
    status["reasons"].push_back(store_status.error().message);
  update_health(status);
  co_return status;
}

Task<Result<Json>> AdminService::run_forwarded_request(const pb::RunAdminOperation& message) {
  AdminRequest request{.operation = message.operation(),
                       .principal = message.principal(),
                       .base_revision = message.base_revision(),
                       .operation_id = message.operation_id(),
                       .is_operator = message.is_operator()};
  CO_ASSIGN_OR_RETURN(request.arguments, parse_json_object(message.arguments_json()));
  CO_ASSIGN_OR_RETURN(const AdminOperation* operation, validate_admin_request(request));
  if (message.is_routed()) co_return co_await run_handler(*operation, std::move(request));
  if (get_target_site(*operation, request, config_.site) != config_.site) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "remote_appliances names appliance={}, which is at the {} site", config_.name,
                         get_site_name(config_.site));
  }
  co_return co_await route_request(*operation, std::move(request));
}

Task<ReplyResult<pb::RunAdminOperation>> AdminService::serve_forwarded_request(pb::RunAdminOperation message) {
  CO_ASSIGN_OR_RETURN(const Json result, co_await run_forwarded_request(message));
  pb::RunAdminOperation::Reply reply;
  reply.set_result_json(serialize_json(result));
  co_return reply;
}

}  // namespace tidemark
