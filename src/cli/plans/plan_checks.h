// What both `plan test` and `plan run` check about a group, without changing anything.
#pragma once

#include "api/admin_client.h"
#include "cli/plans/plan_file.h"

namespace tidemark::cli {

// Returns the refusal that the action of `plan` would meet, or else its warnings. `report` may have the point as `at`.
Task<Result<std::vector<std::string>>> check_plan_action(AdminClient& client, const RecoveryPlan& plan,
                                                         const Json& report, std::string group);

}  // namespace tidemark::cli
