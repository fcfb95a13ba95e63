// One impaired recovery disk stops neither the group's writes nor its points nor a failover.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

void configure_disk_liveness(Settings& settings, SeededRandom& random);

// While the journal is being trimmed, and in some seeds after a rollback, one disk is full, or slow or hung for reads
// or for writes.
Task<> impair_disk_during_trimming(Simulation& simulation);

}  // namespace tidemark::simulation
