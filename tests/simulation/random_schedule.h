// Concurrent random faults, workflows and checks.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

// Starts instances of the settings' faults and workflows, and image checks, during `active_duration`. Returns when all
// of them have finished.
Task<> run_random_schedule(Simulation& simulation);

}  // namespace tidemark::simulation
