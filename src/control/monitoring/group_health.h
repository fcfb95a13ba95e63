// The one verdict on a group, which `group status`, `group check`, the metrics and the dashboard all show.
#pragma once

#include "control/admin/admin_request.h"

namespace tidemark {

// The values are the exit statuses of monitoring plugins. kOk means protected: a failover would work now, the lag is
// within its limit, and `reasons` and `warnings` are empty.
enum class Health : uint8_t { kOk, kWarning, kCritical, kUnknown };

std::string_view get_health_name(Health health);

// A missing or null field of `status` never counts as healthy.
Health compute_health(const Json& status);

// Sets `health`, and puts the `failover_errors` that `reasons` lacks at its front.
void update_health(Json& status);

// The entry of group.list for a group whose status is unavailable.
Json make_unknown_status(const std::string& group, const std::string& cause);

}  // namespace tidemark
