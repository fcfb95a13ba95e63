// A rollback of some volumes while the others are written, with host crashes, coordinator changes and a failover.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

// The other volumes must keep acknowledging, and a failover must serve every synchronous write of theirs. The restored
// volumes must all be at the target, or all as they were before.
void configure_partial_rollback(Settings& settings, SeededRandom& random);
// The other volumes must keep their points while the hosts overwrite.
void configure_asynchronous_partial_rollback(Settings& settings, SeededRandom& random);
Task<> roll_back_some_volumes(Simulation& simulation);

}  // namespace tidemark::simulation
