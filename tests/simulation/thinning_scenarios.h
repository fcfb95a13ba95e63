// Directed schedules for thinned history and full disks.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

void configure_thinning(Settings& settings, SeededRandom& random);

// Readers, rollbacks, rebuilds and crashes race with thinning. The oldest kept point must survive, every kept point
// must be exact on a rebuilt copy, and the points between them must be refused.
Task<> race_with_thinning(Simulation& simulation);
// Kept points yield to thinned_size, to a low disk and to the retention, and never silently.
Task<> limit_thinned_history(Simulation& simulation);

// While one host's batches are delayed, the other's points are kept. They stay exact, and are offered only without it.
void configure_thinning_with_lagging_host(Settings& settings, SeededRandom& random);
Task<> thin_with_lagging_host(Simulation& simulation);

}  // namespace tidemark::simulation
