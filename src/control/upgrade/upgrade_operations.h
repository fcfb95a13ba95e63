// `upgrade status` and `upgrade finalize`. Any appliance runs them for both sites and both directions.
#pragma once

#include "control/appliance_context.h"

namespace tidemark {

void add_upgrade_operations(ApplianceContext& context);

}  // namespace tidemark
