// The part of `cluster up` that goes through the admin API.
#pragma once

#include <chrono>

#include "cluster/layout.h"
#include "control/admin/admin_service.h"

namespace tidemark::cluster {

// Creates the groups with `settings`, unless the manifest records that this was done, and waits until each offers a
// point and is in its mode. Returns a link to the dashboard.
Result<std::string> set_up_groups(Layout& layout, const Json& settings, std::chrono::steady_clock::time_point deadline);

}  // namespace tidemark::cluster
