// The hosts of the source site: their inventories, and the directory that tells each where its groups are.
#pragma once

#include "control/appliance_context.h"

namespace tidemark {

// Adds the handlers of RegisterHost, ListHostInventories, host.list and host.accept.
void add_host_registry(ApplianceContext& context);

}  // namespace tidemark
