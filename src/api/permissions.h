// What each role may do in the admin API; docs/security.md lists it. The limits on what an operator creates are in
// coordinator/commands/operator_limits.h.
#pragma once

#include "control/admin/admin_request.h"
#include "io/network/network.h"

namespace tidemark {

// Succeeds for the roles that can use the dashboard: admin, operator and viewer.
Status check_personal_role(const PeerIdentity& identity);

bool may_access_all_groups(const PeerIdentity& identity);
bool may_access_group(const PeerIdentity& identity, const std::string& group);
// For a request whose result covers the whole site.
Status check_access_to_all_groups(const PeerIdentity& identity);

// Whether `identity` may run `operation` on its groups. An operation that changes something needs the admin role,
// unless permissions.cpp names it.
bool may_run_operation(const PeerIdentity& identity, const AdminOperation& operation);
// Returns a text such as "operator or admin".
std::string_view describe_required_roles(const AdminOperation& operation);
// `arguments` is an object, and need not be valid.
Status check_operation(const PeerIdentity& identity, const AdminOperation& operation, const Json& arguments);

// Removes the entries of the groups that `identity` may not access from the result of a site-wide list.
void remove_foreign_groups(const PeerIdentity& identity, const AdminOperation& operation, Json& result);

// Returns the fields `operations` and `groups` of a session.
Json describe_permissions(const PeerIdentity& identity);

}  // namespace tidemark
