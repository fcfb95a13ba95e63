// A host returns from a clean stop with an older copy of the group's first volume.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

// Leaves the workload paused. A file that differs only in its modification time is not refused as an old disk.
Task<> write_until_content_differs(Simulation& simulation, const VolumeLayout& layout, VolumeImage old_content);

// Pauses the workload, stops the host, puts the copy in place and starts the host. Returns false, with the volume
// unchanged, if a fault interrupted the stop, because a power loss may then have removed the evidence.
Task<bool> restore_old_volume(Simulation& simulation);

// The volume must be refused until the operator has chosen a side.
Task<> recover_from_old_volume(Simulation& simulation);

}  // namespace tidemark::simulation
