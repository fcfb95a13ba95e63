// The operation direction.list, by which clients find each group's active direction.
#pragma once

#include "control/appliance_context.h"

namespace tidemark {

// Needs no coordinator, and nothing of the other site.
Task<Result<Json>> list_pair_views(ApplianceContext& context, AdminRequest request);

}  // namespace tidemark
