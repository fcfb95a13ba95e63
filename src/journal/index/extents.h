// Arithmetic on extents and on ascending lists of them.
#pragma once

#include <algorithm>
#include <vector>

#include "base/extent_set.h"

namespace tidemark::journal {

// Returns [begin, end), or an empty extent if `end` precedes `begin`.
constexpr Extent make_extent(uint64_t begin, uint64_t end) { return {begin, end > begin ? end - begin : 0}; }

constexpr Extent intersect_extents(Extent left, Extent right) {
  return make_extent(std::max(left.offset, right.offset), std::min(left.get_end(), right.get_end()));
}

constexpr Extent round_outwards(Extent extent, uint64_t unit) {
  return make_extent(round_down(extent.offset, unit), round_up(extent.get_end(), unit));
}

constexpr Extent round_inwards(Extent extent, uint64_t unit) {
  return make_extent(round_up(extent.offset, unit), round_down(extent.get_end(), unit));
}

// Cuts `extent` at the multiples of `unit`.
std::vector<Extent> split_extent(Extent extent, uint64_t unit);

// Appends `extent` to an ascending list, merging it with the last element if they are adjacent.
void append_extent(std::vector<Extent>& extents, Extent extent);

ExtentSet make_extent_set(const std::vector<Extent>& extents);

// Part of a longer ascending list.
struct ExtentListing {
  std::vector<Extent> extents;
  uint64_t next_offset = 0;  // The listing is complete below this offset.
};

}  // namespace tidemark::journal
