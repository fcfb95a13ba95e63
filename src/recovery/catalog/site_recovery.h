// `site recover` at the recovery site: rebuilds etcd from the appliances' catalogs; see docs/internals/catalog.md.
#pragma once

#include "recovery/copy_manager.h"

namespace tidemark {

// Registers the command, and the requests with which it polls this appliance.
void add_catalog_recovery(ApplianceContext& context, CopyManager& copies);

}  // namespace tidemark
