// Reads what a splitter keeps for a volume, without changing the host's disk.
#pragma once

#include "base/extent_set.h"
#include "simulation/volume_layout.h"
#include "splitter/volume_state.pb.h"
#include "support/memory_file_system.h"

namespace tidemark::simulation {

// Empty if the volume has no valid state file.
pb::VolumeState read_volume_state(const MemoryFileSystem& disk, const VolumeLayout& layout);
// The extents that the state file marks.
ExtentSet read_marked_extents(const MemoryFileSystem& disk, const VolumeLayout& layout);

}  // namespace tidemark::simulation
