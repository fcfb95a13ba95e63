// A schedule in which several operators send arbitrary commands at once, without regard to the group's state.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

// The content of production is not modelled while the commands run. Offered points must never change, a restore must
// report its own point, and afterwards one operator must be able to return the group to health.
Task<> run_concurrent_commands(Simulation& simulation);

}  // namespace tidemark::simulation
