// A failover of a synchronous group must serve every acknowledged write of a host that an earlier failover has
// excluded. That host returns while another is dead, possibly across many changes of mode, or keeps running during a
// rollback.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

void configure_synchronous_floor(Settings& settings, SeededRandom& random);
Task<> fail_over_with_returned_host(Simulation& simulation);

}  // namespace tidemark::simulation
