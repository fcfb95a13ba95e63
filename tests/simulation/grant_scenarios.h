// Schedules in which grants are late although the sequencer is alive.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

void configure_grant_faults(Settings& settings, SeededRandom& random);
// A sequencer whose machine delays or loses packets must be replaced once, and be named in the status.
Task<> slow_down_sequencer(Simulation& simulation);
// A slow host, or delay and rare loss on the whole network, must cause neither a gap nor a new sequencer.
Task<> add_network_noise(Simulation& simulation);
// Repeated stalls of the sequencer replace it. The same stalls of all source appliances, or of one host, do not.
Task<> stall_sequencer_repeatedly(Simulation& simulation);
// A planned restart moves the sequencer without a grant timeout.
Task<> restart_sequencer_cleanly(Simulation& simulation);

}  // namespace tidemark::simulation
