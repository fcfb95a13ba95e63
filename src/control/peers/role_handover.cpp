#include "control/peers/role_handover.h"

#include "base/log.h"
#include "control/copy_sets.h"

namespace tidemark {
namespace {

constexpr Duration kHandoverTimeout = 3s;
constexpr Duration kPollInterval = 20ms;
// Hosts that get their directory from this appliance learn its successors, and its relayed requests end.
constexpr Duration kNotificationDelay = 250ms;

bool has_successor(const ApplianceContext& context) {
  return std::ranges::any_of(context.membership.list_appliances(), [&](const pb::ApplianceRecord& record) {
    return record.name() != context.config.name && !record.is_stopping() && context.membership.is_alive(record.name());
  });
}

bool has_transferable_role(const ApplianceContext& context) {
  const std::string& own_name = context.config.name;
  const auto is_own_leadership = [&](const auto& leader) { return leader->appliance() == own_name; };
  const auto is_successor = [&](const std::string& name) {
    return !is_appliance_stopping(context.mirror, name) && context.membership.is_fit(name);
  };
  const auto is_transferable_primary = [&](const auto& copy_set) {
    return copy_set->primary() == own_name && std::ranges::any_of(copy_set->in_sync(), is_successor);
  };
  return std::ranges::any_of(context.mirror.list_values<pb::LeaderRecord>(kLeaderPrefix), is_own_leadership) ||
         std::ranges::any_of(context.mirror.list_values<pb::CopySet>(kCopySetPrefix), is_transferable_primary);
}

Task<Status> announce_stop(ApplianceContext& context) {
  while (true) {
    CO_ASSIGN_OR_RETURN(const Transaction::Condition ownership, context.membership.get_ownership_condition());
    const auto stored = context.mirror.get_value<pb::ApplianceRecord>(kAppliancePrefix + context.config.name);
    pb::ApplianceRecord record = *stored;
    record.set_is_stopping(true);
    const Status status =
        co_await context.mirror.commit({{ownership, stored.get_condition()}, {make_put(stored.key, record)}});
    if (!has_error_code(status, ErrorCode::kConflict)) co_return status;
    co_await sleep_for(context.runtime, kPollInterval);
  }
}

Task<Status> transfer_roles(ApplianceContext& context) {
  CO_RETURN_IF_ERROR(co_await announce_stop(context));
  while (has_successor(context) && has_transferable_role(context)) co_await sleep_for(context.runtime, kPollInterval);
  co_await wait_until(context.runtime, context.membership.get_change_signal(), kNotificationDelay,
                      [&] { return !has_successor(context); });
  co_return Status();
}

}  // namespace

bool is_appliance_stopping(const ControlMirror& mirror, const std::string& name) {
  return mirror.get_value<pb::ApplianceRecord>(kAppliancePrefix + name)->is_stopping();
}

Task<> hand_over_roles(ApplianceContext& context) {
  if (!context.mirror.is_current() || !has_successor(context)) co_return;
  TIDEMARK_PROBE("appliance_roles_handed_over");
  if (const Status status = co_await run_with_timeout(context.runtime, kHandoverTimeout, transfer_roles(context))) {
    spdlog::info("handover_finished");
  } else {
    spdlog::warn("handover_incomplete error={}", status.error().message);
  }
}

}  // namespace tidemark
