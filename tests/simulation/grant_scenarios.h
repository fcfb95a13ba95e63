// Schedules in which grants are late although the sequencer is alive.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

void configure_grant_faults(Settings& settings, SeededRandom& random);
// A sequencer whose machine delays or loses packets must be replaced once, and be named in the status.
Task<> slow_down_sequencer(Simulation& simulation);
// A slow host, or delay and rare loss on the whole network, must cause neither a gap nor a new sequencer.
Task<> add_network_noise(Simulation& simulation);

}  // namespace tidemark::simulation
