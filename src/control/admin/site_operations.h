// The admin operations that any appliance of either site serves from its mirror.
#pragma once

#include "control/appliance_context.h"

namespace tidemark {

// Adds the handlers of group.list, event.list and appliance.*.
void add_site_operations(ApplianceContext& context);

}  // namespace tidemark
