// Commands without `force`, with and without a connected client.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

// Each command is refused while its client is connected, and succeeds at its first attempt right after the
// disconnection.
Task<> guard_connected_clients(Simulation& simulation);

}  // namespace tidemark::simulation
