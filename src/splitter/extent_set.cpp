#include "splitter/extent_set.h"

#include <algorithm>

namespace tidemark::splitter {

void ExtentSet::add(Extent extent) {
  if (extent.length == 0) return;
  uint64_t offset = extent.offset;
  uint64_t end = extent.get_end();
  auto entry = ends_.upper_bound(offset);
  if (entry != ends_.begin() && std::prev(entry)->second >= offset) --entry;
  while (entry != ends_.end() && entry->first <= end) {
    offset = std::min(offset, entry->first);
    end = std::max(end, entry->second);
    total_bytes_ -= entry->second - entry->first;
    entry = ends_.erase(entry);
  }
  ends_.emplace_hint(entry, offset, end);
  total_bytes_ += end - offset;
}

void ExtentSet::add(const ExtentSet& other) {
  for (const auto& [offset, end] : other.ends_) add(Extent{offset, end - offset});
}

void ExtentSet::remove(Extent extent) {
  if (extent.length == 0) return;
  auto entry = ends_.upper_bound(extent.offset);
  if (entry != ends_.begin() && std::prev(entry)->second > extent.offset) --entry;
  while (entry != ends_.end() && entry->first < extent.get_end()) {
    const auto [offset, end] = *entry;
    entry = ends_.erase(entry);
    total_bytes_ -= std::min(end, extent.get_end()) - std::max(offset, extent.offset);
    if (offset < extent.offset) ends_.emplace_hint(entry, offset, extent.offset);
    if (end > extent.get_end()) ends_.emplace_hint(entry, extent.get_end(), end);
  }
}

void ExtentSet::remove(const ExtentSet& other) {
  for (const auto& [offset, end] : other.ends_) remove(Extent{offset, end - offset});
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
  const auto following = ends_.lower_bound(extent.get_end());
  return following != ends_.begin() && std::prev(following)->second > extent.offset;
}

std::vector<Extent> ExtentSet::list_extents() const {
  std::vector<Extent> extents;
  extents.reserve(ends_.size());
  for (const auto& [offset, end] : ends_) extents.push_back({offset, end - offset});
  return extents;
}

}  // namespace tidemark::splitter
