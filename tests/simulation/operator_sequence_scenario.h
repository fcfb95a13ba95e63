// Random sequences of workflows, outages and replaced disks, with the checks of preservation and of known states.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

void configure_operator_sequence(Settings& settings, SeededRandom& random);
// Its steps are those of Settings::workflows.
Task<> run_operator_sequence(Simulation& simulation);

}  // namespace tidemark::simulation
