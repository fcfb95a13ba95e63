// Reads a volume and names the write that each of its sectors holds.
#pragma once

#include <vector>

#include "check/violations.h"
#include "check/write_index.h"
#include "common/volume_list.h"

namespace tools {

// Per sector: the write that it holds, or kNoWrite for the initial content.
using SectorMap = std::vector<WriteNumber>;

// Reads every byte of `volume`. The initial content is that of `initial`, or zeros if it is null or shorter. A sector
// that holds anything else is a "content" violation.
SectorMap scan_volume(const VolumeDescription& volume, const VolumeDescription* initial, const WriteIndex& index,
                      ViolationLog& violations);

}  // namespace tools
