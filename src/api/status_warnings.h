// The `warnings` array of group.status and group.list: problems that do not affect protection yet.
#pragma once

#include "base/time.h"
#include "control/admin/admin_request.h"

namespace tidemark {

// When each holder's certificate or its authority expires.
using ExpiryTimes = std::map<std::string, WallTime>;

bool has_status_warnings(const AdminOperation& operation);

// Does nothing if `result` already has `warning`. It updates the `health` of a status.
void add_warning(Json& result, const std::string& warning);
// Adds it to a status, or to a list and each of its statuses.
void add_shared_warning(Json& result, const std::string& warning);

// Returns what the hosts of a status, or of every status in a list, have reported.
ExpiryTimes list_host_expiry_times(const Json& result);

// Adds the warnings about the appliances and the hosts. A list then has the warnings of all its statuses.
void add_node_expiry_warnings(Json& result, const ExpiryTimes& appliance_expiry_times, WallTime now);

// Adds a shared warning for each time that is near. Afterwards, `result` has a `warnings` array in any case.
void add_expiry_warnings(Json& result, const ExpiryTimes& expiry_times, WallTime now);

}  // namespace tidemark
