// The free space that the recovery coordinator and an appliance's compaction both try to keep on its disk.
#pragma once

#include <algorithm>

#include "base/units.h"

namespace tidemark {

// The space that admission, revocation, thinning and placement compare with the reserve. Trimming and compaction need
// `working_bytes`.
constexpr uint64_t compute_usable_bytes(uint64_t available_bytes, uint64_t reclaimable_bytes, uint64_t working_bytes) {
  return std::max(available_bytes + reclaimable_bytes, working_bytes) - working_bytes;
}

// With less usable space, new pins are refused.
constexpr uint64_t get_pin_reserve_bytes(uint64_t disk_bytes) { return std::min(disk_bytes / 20, 2 * kGibibyte); }

// With less available space, writes are refused. It is left for watermarks, trimming, view changes and failover.
constexpr uint64_t get_write_reserve_bytes(uint64_t disk_bytes) { return std::min(disk_bytes / 64, 512 * kMebibyte); }

}  // namespace tidemark
