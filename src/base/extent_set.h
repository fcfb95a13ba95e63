// An exact set of bytes, stored as disjoint extents.
#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "base/extent.h"

namespace tidemark {

// Not thread-safe.
class ExtentSet {
 public:
  ExtentSet() = default;
  explicit ExtentSet(Extent extent) { add(extent); }

  void add(Extent extent);
  void add(const ExtentSet& other);
  // Calls `visit(Extent)` for each part of `extent` that was in the set, in ascending order.
  template <typename Visitor>
  void remove(Extent extent, Visitor visit);
  void remove(Extent extent) {
    remove(extent, [](Extent) {});
  }
  void remove(const ExtentSet& other);
  // Removes everything outside `range`.
  void clip(Extent range);
  // Removes and returns the lowest `maximum_bytes` bytes.
  ExtentSet take_prefix(uint64_t maximum_bytes);

  bool is_empty() const { return begins_by_end_.empty(); }
  uint64_t get_total_bytes() const { return total_bytes_; }
  bool overlaps(Extent extent) const;
  // Returns ascending extents that do not touch each other.
  std::vector<Extent> list_extents() const;
  // These three require a non-empty set. The bounds are the smallest extent that contains it.
  Extent get_first() const { return {get_begin(), begins_by_end_.begin()->first - get_begin()}; }
  Extent get_bounds() const { return {get_begin(), get_end() - get_begin()}; }
  uint64_t get_end() const { return begins_by_end_.rbegin()->first; }

 private:
  uint64_t get_begin() const { return begins_by_end_.begin()->second; }

  std::map<uint64_t, uint64_t> begins_by_end_;
  uint64_t total_bytes_ = 0;
};

template <typename Visitor>
void ExtentSet::remove(Extent extent, Visitor visit) {
  if (extent.length == 0) return;
  auto entry = begins_by_end_.upper_bound(extent.offset);
  while (entry != begins_by_end_.end() && entry->second < extent.get_end()) {
    const auto [end, begin] = *entry;
    const uint64_t part_offset = std::max(begin, extent.offset);
    const Extent part{part_offset, std::min(end, extent.get_end()) - part_offset};
    total_bytes_ -= part.length;
    visit(part);
    if (begin < extent.offset) begins_by_end_.emplace_hint(entry, extent.offset, begin);
    if (end > extent.get_end()) {
      entry->second = extent.get_end();
      return;
    }
    entry = begins_by_end_.erase(entry);
  }
}

}  // namespace tidemark
