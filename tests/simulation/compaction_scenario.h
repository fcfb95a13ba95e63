// A load that exceeds what compaction can follow, on small and slow recovery disks.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

void configure_compaction_debt(Settings& settings, SeededRandom& random);
// The disks have room for the live data, so none may fill, and the test image must stay open.
Task<> overload_compaction(Simulation& simulation);

}  // namespace tidemark::simulation
