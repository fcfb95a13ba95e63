// An exact set of bytes, stored as disjoint extents.
#pragma once

#include <map>
#include <vector>

#include "base/extent.h"

namespace tidemark::splitter {

class ExtentSet {
 public:
  ExtentSet() = default;
  explicit ExtentSet(Extent extent) { add(extent); }

  void add(Extent extent);
  void add(const ExtentSet& other);
  void remove(Extent extent);
  void remove(const ExtentSet& other);
  // Removes everything outside `range`.
  void clip(Extent range);
  // Removes and returns the lowest `maximum_bytes` bytes.
  ExtentSet take_prefix(uint64_t maximum_bytes);

  bool is_empty() const { return ends_.empty(); }
  uint64_t get_total_bytes() const { return total_bytes_; }
  bool overlaps(Extent extent) const;
  // Returns ascending extents that do not touch each other.
  std::vector<Extent> list_extents() const;
  // These two require a non-empty set.
  Extent get_first() const { return {ends_.begin()->first, ends_.begin()->second - ends_.begin()->first}; }
  uint64_t get_end() const { return ends_.rbegin()->second; }

 private:
  std::map<uint64_t, uint64_t> ends_;  // By offset.
  uint64_t total_bytes_ = 0;
};

}  // namespace tidemark::splitter
