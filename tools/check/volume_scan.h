// Reads a volume and names the write that each of its sectors holds.
#pragma once

#include <vector>

#include "check/violations.h"
#include "check/write_index.h"
#include "common/volume_list.h"

namespace tools {

// Both vectors are indexed by the sectors of the packed working set.
struct SectorMap {
  // The write that the sector holds, or kNoWrite for the initial content. Zeros do not name their write, so zeros that
  // replaced other initial content count as the first trim or write-zeroes request of the sector.
  std::vector<WriteNumber> holders;
  std::vector<bool> is_zero;
};

// Reads the working set of `volume`. The initial content is that of `initial`, or zeros if it is null or shorter. A
// sector that holds anything else is a "content" violation.
SectorMap scan_volume(const VolumeDescription& volume, const VolumeDescription* initial, const WriteIndex& index,
                      ViolationLog& violations);

}  // namespace tools
