#include "coordinator/pairing/command_routing.h"

#include "control/pairing/paired_operations.h"
#include "control/peers/site_exchange.h"
#include "coordinator/pairing/roles.h"
#include "coordinator/pairing/site_conflict.h"
#include "coordinator/pairing/takeover_vote.h"

namespace tidemark::coordinator {
namespace {

// A switchover checks the role itself, because it continues after the demotion.
constexpr auto kProductionOperations = std::to_array<std::string_view>(
    {"group.update", "group.lock", "group.pause", "group.resume", "volume.add", "volume.grow", "volume.remove",
     "bookmark.create", "failover", "rollback", "standby.add", "standby.remove"});
constexpr auto kOverwritingOperations =
    std::to_array<std::string_view>({"failback", "rollback", "switchover", "standby.remove"});

bool is_restoring_standby_hosts(const pb::GroupSpec& spec) {
  return spec.pairing().is_standby() && spec.restore().kind() == pb::Restore::KIND_FAILBACK;
}

}  // namespace

Status check_direction_is_active(const pb::GroupSpec& spec, std::string_view operation) {
  if (!spec.pairing().is_standby()) return {};
  return make_error(
      ErrorCode::kFailedPrecondition,
      "{} does not apply to the standby hosts of group={} at the source site; if a switchover has just ended, "
      "repeat the command; if the production site is lost, see `group takeover`",
      operation, spec.name());
}

Status check_direction_may_run(ReplicatedGroup& group, const PairedDirection& paired, const AdminRequest& request) {
  const auto spec = group.store.get_spec();
  if (std::ranges::count(kOverwritingOperations, request.operation) > 0 && is_in_site_conflict(group, paired))
    return std::unexpected(Error{ErrorCode::kFailedPrecondition, describe_site_conflict(spec->name())});
  const bool needs_active_role = std::ranges::count(kProductionOperations, request.operation) > 0 ||
                                 (request.operation == "failback" && !is_restoring_standby_hosts(*spec));
  if (needs_active_role) RETURN_IF_ERROR(check_direction_is_active(*spec, "operation=" + request.operation));
  return request.operation == "failover" ? check_no_paired_takeover(*spec, *group.store.get_state()) : Status();
}

bool belongs_to_paired_direction(const StoredGroup& group, const PairedDirection& paired, const AdminRequest& request) {
  const auto spec = group.store.get_spec();
  const pb::GroupSpec& paired_spec = paired.spec;
  if (!paired.state || get_pair_epoch(paired_spec) != get_pair_epoch(*spec) + 1) return false;
  if (request.operation == "switchover")
    return !request.find_argument("to") && spec->pairing().is_standby() && paired_spec.pairing().is_standby();
  return request.operation == "failback" && spec->serving_site() == pb::SERVING_SITE_SOURCE &&
         is_restoring_standby_hosts(paired_spec);
}

Task<Result<Json>> forward_to_paired_direction(StoredGroup& group, AdminRequest request) {
  if (!request.is_dry_run()) CO_RETURN_IF_ERROR(group.store.get_commands().check_command(request));
  request.base_revision = 0;
  request.arguments[kOperationIdArgument] = std::to_string(request.operation_id);
  co_return exchange_sites(co_await execute_in_paired_direction(group.appliance, std::move(request)));
}

Task<Result<CommandPlan>> fetch_paired_plan(StoredGroup& group, AdminRequest request) {
  CO_ASSIGN_OR_RETURN(const Json plan, co_await forward_to_paired_direction(group, std::move(request)));
  co_return CommandPlan{plan.value(kConsequencesField, std::vector<std::string>()),
                        plan.value("warnings", std::vector<std::string>()), plan.value("needs_confirmation", true)};
}

}  // namespace tidemark::coordinator
