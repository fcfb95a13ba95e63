// A host that crashes and returns with a copy of its volume that lacks only the last moments.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

// The volume must be refused wherever evidence can exist. Otherwise the group must converge, and keep its points.
Task<> restore_stale_volume(Simulation& simulation);

}  // namespace tidemark::simulation
