#include "journal/extent_set.h"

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

void ExtentSet::add(Extent extent) {
  if (extent.length == 0) return;
  uint64_t begin = extent.offset;
  uint64_t end = extent.get_end();
  auto iterator = begins_by_end_.lower_bound(begin);
  while (iterator != begins_by_end_.end() && iterator->second <= end) {
    begin = std::min(begin, iterator->second);
    end = std::max(end, iterator->first);
    iterator = begins_by_end_.erase(iterator);
  }
  begins_by_end_.emplace_hint(iterator, end, begin);
}

std::vector<Extent> ExtentSet::list_extents() const {
  std::vector<Extent> extents;
  extents.reserve(begins_by_end_.size());
  for (const auto& [end, begin] : begins_by_end_) extents.push_back(make_extent(begin, end));
  return extents;
}

}  // namespace tidemark::journal
