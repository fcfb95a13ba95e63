// The `warnings` array of group.status and group.list: problems that do not affect protection yet.
#pragma once

#include "base/time.h"
#include "control/admin_request.h"

namespace tidemark {

// When each holder's certificate or its authority expires.
using ExpiryTimes = std::map<std::string, WallTime>;

bool has_status_warnings(const AdminOperation& operation);

// Does nothing if `result` already has `warning`.
void add_warning(Json& result, const std::string& warning);

// Returns what the hosts of a status, or of every status in a list, have reported.
ExpiryTimes list_host_expiry_times(const Json& result);

// Adds a warning for each time that is near. Afterwards, `result` has a `warnings` array in any case.
void add_expiry_warnings(Json& result, const ExpiryTimes& expiry_times, WallTime now);

}  // namespace tidemark
