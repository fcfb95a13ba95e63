// Blocks and records of a stream's only copy are corrupt.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

// The copy must still move to another appliance, and the host must make new points whole again.
void configure_lost_blocks(Settings& settings, SeededRandom& random);
Task<> corrupt_only_copy(Simulation& simulation);

}  // namespace tidemark::simulation
