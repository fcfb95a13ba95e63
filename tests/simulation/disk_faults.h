// The faults of disks. Each is injected as inject_fault describes.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

Task<> fill_disk(Simulation& simulation);
Task<> fail_disk_operations(Simulation& simulation);
Task<> slow_disk(Simulation& simulation);
Task<> replace_disk(Simulation& simulation);
// The recovery site loses power, and its appliances first start on empty directories, or on each other's.
Task<> mount_disks_late(Simulation& simulation);
// A volume's disk disappears below its running splitter, and returns.
Task<> remove_production_disk(Simulation& simulation);
// A host starts without some of its volumes and their state files, which appear later.
Task<> mount_volumes_late(Simulation& simulation);
Task<> flip_bits(Simulation& simulation);
// Corrupts the data of different records on each, so that only the two copies together are complete.
Task<> damage_two_appliances(Simulation& simulation);
Task<> lose_state_sector(Simulation& simulation);

}  // namespace tidemark::simulation
