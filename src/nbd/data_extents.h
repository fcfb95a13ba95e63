// Builds the extent lists of block status replies.
#pragma once

#include <vector>

#include "base/extent.h"
#include "base/units.h"

namespace tidemark {

// A client that asks for one extent at a time reads such a hole sooner than it makes the requests that skip it.
inline constexpr uint64_t kShortHoleBytes = 256 * kKibibyte;

// Appends `extent`, which must follow `extents`. A hole of at most `maximum_hole_bytes` before it is listed as data.
inline void append_data_extent(std::vector<Extent>& extents, Extent extent, uint64_t maximum_hole_bytes) {
  if (extents.empty() || extent.offset > extents.back().get_end() + maximum_hole_bytes) {
    extents.push_back(extent);
  } else {
    extents.back().length = extent.get_end() - extents.back().offset;
  }
}

}  // namespace tidemark
