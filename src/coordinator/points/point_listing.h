// The ranges and gaps of `point list`. It does no I/O.
#pragma once

#include <functional>
#include <span>

#include "base/units.h"
#include "control/admin/admin_request.h"
#include "coordinator/points/offered_points.h"

namespace tidemark::coordinator {

// Leaves room for the other fields within the limit of a message.
inline constexpr uint64_t kMaximumPointListingBytes = 40 * kMebibyte;

struct PointDescriber {
  std::function<std::string(Gsn after, Gsn before)> describe_gap;
  std::function<bool(Gsn)> is_kept;
};

// Returns an object with the ascending `ranges` and the gaps between them. Once the newest take `maximum_bytes`, it has
// only the first and the last of each older generation, and a warning.
Json describe_ranges(std::span<const OfferedRange> ranges, const PointDescriber& describer,
                     uint64_t maximum_bytes = kMaximumPointListingBytes);

}  // namespace tidemark::coordinator
