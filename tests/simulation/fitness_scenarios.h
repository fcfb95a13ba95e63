// A recovery appliance that runs but cannot do its work gives up its roles, and gets no new ones.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

void configure_fitness(Settings& settings, SeededRandom& random);
void configure_two_source_appliances(Settings& settings, SeededRandom& random);
void configure_two_spare_appliances(Settings& settings, SeededRandom& random);

// The coordinator's appliance and one other cannot reach each other.
Task<> cut_appliance_pair(Simulation& simulation);
// The source coordinator's appliance loses the link, but not its own site. In half of the seeds, the other is draining.
Task<> cut_link_of_source_coordinator(Simulation& simulation);
// No request of the source site reaches a primary's appliance, while its own requests to that site work.
Task<> cut_incoming_link(Simulation& simulation);
// An appliance that holds copies loses etcd or its disk, or its disk becomes far too slow.
Task<> impair_copy_holder(Simulation& simulation);
// A copy is replaced while the first spare appliance has a failed or nearly full disk.
Task<> drain_beside_unusable_disk(Simulation& simulation);
// An appliance returns during its replacement, without room for what it has missed. The replacement continues.
Task<> return_with_full_disk(Simulation& simulation);
// The backup's appliance pauses briefly just as the coordinator's returns from a long isolation.
Task<> pause_backup_after_isolation(Simulation& simulation);
// The primaries get no GSNs after a failover, so it serves nothing and must fail.
Task<> fail_over_without_grants(Simulation& simulation);

}  // namespace tidemark::simulation
