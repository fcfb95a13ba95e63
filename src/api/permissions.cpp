#include "api/permissions.h"

#include <fmt/ranges.h>

#include "base/units.h"
#include "control/admin/command_order.h"
#include "io/tls/tls_credentials.h"

namespace tidemark {
namespace {

using OperationNames = std::set<std::string_view>;

// Each of their handlers applies operator_limits.h, or stores nothing.
const OperationNames kOperatorChanges = {"bookmark.create", "bookmark.enqueue", kReservationOperation, "image.open",
                                         "image.close"};
const OperationNames kAttacherOperations = {"group.status", "image.list", kDirectionListOperation, "appliance.list"};

// A caller who is limited to some groups may run the next two sets without naming a group.
const OperationNames kGrouplessOperations = {"appliance.list", kRevisionOperation, "image.close"};
const OperationNames kFilteredLists = {"group.list", "event.list", kDirectionListOperation};

bool requires_group_argument(const AdminOperation& operation) {
  return std::ranges::any_of(list_argument_specs(operation), [](const auto& entry) {
    return (entry.first == "group" || entry.first == "groups") && !entry.second.is_optional;
  });
}

// A value that is not a string becomes the empty name, which no group has.
std::vector<std::string> list_named_groups(const Json& arguments) {
  std::vector<std::string> groups;
  for (const char* name : {"group", "groups"}) {
    if (!arguments.contains(name)) continue;
    for (const Json& value : arguments.at(name)) groups.push_back(value.is_string() ? value.get<std::string>() : "");
  }
  return groups;
}

std::unexpected<Error> refuse_foreign_group(const PeerIdentity& identity) {
  return make_error(ErrorCode::kPermissionDenied, "\"{}\" has the {} role, and may only {} groups={}", identity.name,
                    get_role_name(identity.role), identity.role == Role::kAttacher ? "attach" : "use",
                    fmt::join(identity.groups, ","));
}

std::unexpected<Error> refuse_role(const PeerIdentity& identity, std::string_view required_roles) {
  return make_error(ErrorCode::kPermissionDenied, "\"{}\" has the {} role, and this request needs the {} role",
                    identity.name, get_role_name(identity.role), required_roles);
}

// Both sites accept bookmarks, so this limit applies before either sees the request.
Status check_operator_hold(const PeerIdentity& identity, const Json& arguments) {
  constexpr Duration kMaximumOperatorHold = 7 * 24h;
  const Json hold = arguments.contains("hold") ? arguments.at("hold") : Json();
  if (!hold.is_string() || parse_duration(hold.get<std::string>()).value_or(0us) <= kMaximumOperatorHold) return {};
  return make_error(ErrorCode::kPermissionDenied, "\"{}\" has the operator role, whose hold is at most {}",
                    identity.name, format_duration(kMaximumOperatorHold));
}

bool has_required_role(Role role, const AdminOperation& operation) {
  if (role == Role::kAttacher) return kAttacherOperations.contains(operation.name);
  if (role == Role::kOperator) return operation.is_read_only() || kOperatorChanges.contains(operation.name);
  return role == Role::kAdmin || (role == Role::kViewer && operation.is_read_only());
}

}  // namespace

std::string_view describe_required_roles(const AdminOperation& operation) {
  if (has_required_role(Role::kViewer, operation)) return "viewer, operator or admin";
  return has_required_role(Role::kOperator, operation) ? "operator or admin" : "admin";
}

Status check_personal_role(const PeerIdentity& identity) {
  if (identity.role == Role::kAdmin || identity.role == Role::kOperator || identity.role == Role::kViewer) return {};
  return refuse_role(identity, "viewer, operator or admin");
}

bool may_access_all_groups(const PeerIdentity& identity) {
  return identity.groups.empty() && identity.role != Role::kAttacher;
}

bool may_access_group(const PeerIdentity& identity, const std::string& group) {
  return may_access_all_groups(identity) || identity.groups.contains(group);
}

Status check_access_to_all_groups(const PeerIdentity& identity) {
  return may_access_all_groups(identity) ? Status() : refuse_foreign_group(identity);
}

bool may_run_operation(const PeerIdentity& identity, const AdminOperation& operation) {
  return has_required_role(identity.role, operation) &&
         (may_access_all_groups(identity) || kGrouplessOperations.contains(operation.name) ||
          kFilteredLists.contains(operation.name) || requires_group_argument(operation));
}

Status check_operation(const PeerIdentity& identity, const AdminOperation& operation, const Json& arguments) {
  // `plan test` checks the failover that it rehearses.
  const bool is_drill_check = identity.role == Role::kOperator && operation.name == "failover" &&
                              arguments.contains(kDryRunArgument) && arguments.at(kDryRunArgument) == "true";
  if (identity.role != Role::kAttacher && !is_drill_check && !has_required_role(identity.role, operation))
    return refuse_role(identity, describe_required_roles(operation));
  const bool is_permitted =
      (is_drill_check || may_run_operation(identity, operation)) &&
      std::ranges::all_of(list_named_groups(arguments), std::bind_front(may_access_group, std::cref(identity)));
  if (!is_permitted) return refuse_foreign_group(identity);
  return identity.role == Role::kOperator ? check_operator_hold(identity, arguments) : Status();
}

void remove_foreign_groups(const PeerIdentity& identity, const AdminOperation& operation, Json& result) {
  if (may_access_all_groups(identity) || !kFilteredLists.contains(operation.name)) return;
  for (const char* field : {"groups", "deleted_groups", "events", "views"}) {
    if (!result.contains(field)) continue;
    std::erase_if(result[field].get_ref<Json::array_t&>(), [&](const Json& entry) {
      return !may_access_group(identity, (entry.is_string() ? entry : entry.at("group")).get<std::string>());
    });
  }
}

Json describe_permissions(const PeerIdentity& identity) {
  Json operations = Json::array();
  for (const AdminOperation& operation : list_admin_operations()) {
    if (may_run_operation(identity, operation)) operations.push_back(operation.name);
  }
  return {{"operations", operations}, {"groups", may_access_all_groups(identity) ? Json() : Json(identity.groups)}};
}

}  // namespace tidemark
