// A second machine that starts with a copy of a host's disks.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

// It has the host's name, and must never replicate. Without faults, the host keeps its group or takes it back.
Task<> run_cloned_host(Simulation& simulation);
// It has another name, and must neither serve a protected volume nor release it.
Task<> run_renamed_host(Simulation& simulation);

}  // namespace tidemark::simulation
