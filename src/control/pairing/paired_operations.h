// Admin operations between the two directions of a site.
#pragma once

#include "control/appliance_context.h"

namespace tidemark {

// Like AdminService::execute, on one of `paired_appliances`. A `site` argument names a role in that direction. Fails
// with kFailedPrecondition if the deployment has one direction, and with kWrongNode if no such appliance answers.
Task<Result<Json>> execute_in_paired_direction(ApplianceContext& context, AdminRequest request);

// Serves the other direction's calls of that function.
void add_paired_operation_handler(ApplianceContext& context);

}  // namespace tidemark
