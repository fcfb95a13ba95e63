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
void configure_busy_sequencer(Settings& settings, SeededRandom& random);
// The backlog after a stall of the site, and the hosts' handshakes after a takeover, delay whichever appliance is the
// sequencer. Neither may replace it, but a successor that stays slow is replaced.
Task<> overload_each_sequencer(Simulation& simulation);
// A sequencer that stalls most of the time is replaced within seconds, however many were replaced before it.
Task<> stall_each_sequencer(Simulation& simulation);
// The only appliance that neither stalls nor delays its packets succeeds a lost sequencer.
Task<> elect_among_slow_candidates(Simulation& simulation);
void configure_distant_sequencer(Settings& settings, SeededRandom& random);
// With a round trip of up to 700 ms to every appliance, the group gets points without a gap if that is below
// grant_timeout. Otherwise no write waits much longer than grant_timeout.
Task<> delay_every_grant(Simulation& simulation);
// A planned restart moves the sequencer without a grant timeout.
Task<> restart_sequencer_cleanly(Simulation& simulation);

}  // namespace tidemark::simulation
