// Faults that keep a running recovery appliance from taking part in a failover.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

void configure_failover_readiness(Settings& settings, SeededRandom& random);

// Disks hang or fail, or a primary loses etcd, while the group is busy, idle or cut off from its hosts.
// `failover_ready` must be false exactly if no other copy can take over, and true again after the fault.
Task<> check_failover_readiness(Simulation& simulation);

}  // namespace tidemark::simulation
