// Faults of a host's spill. Each cuts the link meanwhile, so that the host has a backlog.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

// Restarts a host cleanly, once or repeatedly. While it is stopped, its spill may be damaged or replaced by an older
// one.
Task<> restart_with_spill(Simulation& simulation);
// The spill of a running host is damaged, or its disk fails, is slow or fills.
Task<> impair_spill_disk(Simulation& simulation);

}  // namespace tidemark::simulation
