// Checks the recovery site's copy sets against what the appliances' disks hold.
#pragma once

#include "simulation/deployment.h"

namespace tidemark::simulation {

// Aborts if a set has no complete member, or if a primary admits a copy that still has a suffix to the in-sync set.
Task<> check_copy_sets_continuously(Deployment& deployment);

}  // namespace tidemark::simulation
