// Groups with hundreds of hosts or volumes.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

void configure_large_group(Settings& settings, SeededRandom& random);
// The hosts stop one after another, so each has another newest point. No transaction may exceed etcd's request limit.
Task<> fail_over_large_group(Simulation& simulation);

void configure_large_host(Settings& settings, SeededRandom& random);
// After a crash, the volumes must be neither opened nor compared one after another.
Task<> crash_large_host(Simulation& simulation);

}  // namespace tidemark::simulation
