// Directed schedules. Each checks a required result that is stricter than the promises.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

// Restarts a node, and crashes it or a peer after each of the first events of the new process in turn.
Task<> interrupt_handshakes(Simulation& simulation);
// Overflows the buffers, and crashes a node each time that a resync is seen running.
Task<> interrupt_resyncs(Simulation& simulation);
// Fails over while a resync is running, which must serve the last consistent image.
Task<> fail_over_during_resync(Simulation& simulation);
// Kills, suspends or isolates source appliances. There must be no resync, and no write may wait for long.
Task<> fail_source_appliances(Simulation& simulation);
// The source coordinator loses its etcd, and in half of the seeds its peers, but not the hosts. Points must resume.
Task<> isolate_source_coordinator(Simulation& simulation);
// One recovery appliance loses the link, but not its own site. Points must resume on the other copies.
Task<> cut_link_of_one_appliance(Simulation& simulation);
// A cleanly stopped host must not hold back the group. A silent one must be named, and can be excluded.
Task<> stop_and_silence_host(Simulation& simulation);
// The status must warn of a stopped host 5 minutes after its stop, whatever the age of the coordinator.
Task<> stop_host_for_minutes(Simulation& simulation);
// A host that returns with an old or empty volume must be refused until the operator chooses a side.
Task<> replace_host_volume(Simulation& simulation);
// A copy that is lost for good must be rebuilt on another appliance, with its history.
Task<> lose_appliance(Simulation& simulation);
// After a power loss of the site, copies must wait for an appliance that stays down until it is declared lost.
Task<> declare_appliance_lost(Simulation& simulation);
// When every copy is lost, the history must be withdrawn and a new initial copy must start.
Task<> lose_every_copy(Simulation& simulation);
// `verify` must report a production volume that was modified without the splitter.
Task<> modify_production_directly(Simulation& simulation);

}  // namespace tidemark::simulation
