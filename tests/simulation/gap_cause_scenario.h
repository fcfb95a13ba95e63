// Accounts for every gap in a group's points.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

void configure_gap_causes(Settings& settings, SeededRandom& random);
// Injects single faults under load. Each gap must have the reason of the current fault, and the gaps of one fault must
// not exceed its bound. Most faults allow none.
Task<> check_gap_causes(Simulation& simulation);

}  // namespace tidemark::simulation
