// A schedule in which commands reach their coordinator after a later command has succeeded.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

void configure_late_commands(Settings& settings, SeededRandom& random);
// Each delayed command must fail and leave the later one's result in force.
Task<> delay_commands(Simulation& simulation);

}  // namespace tidemark::simulation
