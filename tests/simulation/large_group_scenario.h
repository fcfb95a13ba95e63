// The failover of a group with hundreds of hosts.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

void configure_large_group(Settings& settings, SeededRandom& random);
// The hosts stop one after another, so each has another newest point. No transaction may exceed etcd's request limit.
Task<> fail_over_large_group(Simulation& simulation);

}  // namespace tidemark::simulation
