#include "base/extent_set.h"

namespace tidemark {

void ExtentSet::add(Extent extent) {
  if (extent.length == 0) return;
  uint64_t begin = extent.offset;
  uint64_t end = extent.get_end();
  auto entry = begins_by_end_.lower_bound(begin);
  while (entry != begins_by_end_.end() && entry->second <= end) {
    begin = std::min(begin, entry->second);
    end = std::max(end, entry->first);
    total_bytes_ -= entry->first - entry->second;
    entry = begins_by_end_.erase(entry);
  }
  begins_by_end_.emplace_hint(entry, end, begin);
  total_bytes_ += end - begin;
}

void ExtentSet::add(const ExtentSet& other) {
  for (const auto& [end, begin] : other.begins_by_end_) add(Extent{begin, end - begin});
}

void ExtentSet::remove(const ExtentSet& other) {
  for (const auto& [end, begin] : other.begins_by_end_) remove(Extent{begin, end - begin});
}

void ExtentSet::clip(Extent range) {
  remove(Extent{0, range.offset});
  remove(Extent{range.get_end(), UINT64_MAX - range.get_end()});
}

ExtentSet ExtentSet::take_prefix(uint64_t maximum_bytes) {
  ExtentSet prefix;
  while (!is_empty() && prefix.total_bytes_ < maximum_bytes) {
    Extent extent = get_first();
    extent.length = std::min(extent.length, maximum_bytes - prefix.total_bytes_);
    remove(extent);
    prefix.add(extent);
  }
  return prefix;
}

bool ExtentSet::overlaps(Extent extent) const {
  const auto entry = begins_by_end_.upper_bound(extent.offset);
  return entry != begins_by_end_.end() && entry->second < extent.get_end();
}

std::vector<Extent> ExtentSet::list_extents() const {
  std::vector<Extent> extents;
  extents.reserve(begins_by_end_.size());
  for (const auto& [end, begin] : begins_by_end_) extents.push_back({begin, end - begin});
  return extents;
}

}  // namespace tidemark
