#include "journal/index/extents.h"

namespace tidemark::journal {

std::vector<Extent> split_extent(Extent extent, uint64_t unit) {
  std::vector<Extent> parts;
  for (uint64_t offset = extent.offset; offset < extent.get_end(); offset = parts.back().get_end()) {
    parts.push_back(make_extent(offset, std::min(extent.get_end(), round_down(offset, unit) + unit)));
  }
  return parts;
}

void append_extent(std::vector<Extent>& extents, Extent extent) {
  if (!extents.empty() && extents.back().get_end() == extent.offset) {
    extents.back().length += extent.length;
  } else {
    extents.push_back(extent);
  }
}

ExtentSet make_extent_set(const std::vector<Extent>& extents) {
  ExtentSet set;
  for (const Extent extent : extents) set.add(extent);
  return set;
}

}  // namespace tidemark::journal
