// The free space that the recovery coordinator and an appliance's compaction both try to keep on its disk.
#pragma once

#include <algorithm>

#include "base/units.h"

namespace tidemark {

// Below it, new pins are refused.
constexpr uint64_t get_pin_reserve_bytes(uint64_t disk_bytes) { return std::min(disk_bytes / 20, 2 * kGibibyte); }

}  // namespace tidemark
