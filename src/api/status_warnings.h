// The `warnings` array of group.status and group.list: problems that do not affect protection yet.
#pragma once

#include "base/time.h"
#include "control/admin_request.h"

namespace tidemark {

bool has_status_warnings(const AdminOperation& operation);

// Does nothing if `result` already has `warning`.
void add_warning(Json& result, const std::string& warning);

// Adds a warning if `expiry_time` is near. Afterwards, `result` has a `warnings` array in any case.
void add_expiry_warning(Json& result, const std::string& holder, WallTime expiry_time, WallTime now);

}  // namespace tidemark
