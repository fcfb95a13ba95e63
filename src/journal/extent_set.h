// Sets of bytes of one volume, as disjoint extents.
#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "base/extent.h"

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

// Part of a longer ascending list.
struct ExtentListing {
  std::vector<Extent> extents;
  uint64_t next_offset = 0;  // The listing is complete below this offset.
};

// Not thread-safe.
class ExtentSet {
 public:
  ExtentSet() = default;
  explicit ExtentSet(Extent extent) { add(extent); }

  void add(Extent extent);
  // Calls `visit(Extent)` for each part of `extent` that was in the set.
  template <typename Visitor>
  void remove(Extent extent, Visitor visit);
  void remove(Extent extent) {
    remove(extent, [](Extent) {});
  }

  bool is_empty() const { return begins_by_end_.empty(); }
  // The smallest extent that contains the set, which must not be empty.
  Extent get_bounds() const { return make_extent(begins_by_end_.begin()->second, begins_by_end_.rbegin()->first); }
  std::vector<Extent> list_extents() const;

 private:
  std::map<uint64_t, uint64_t> begins_by_end_;
};

template <typename Visitor>
void ExtentSet::remove(Extent extent, Visitor visit) {
  if (extent.length == 0) return;
  auto iterator = begins_by_end_.upper_bound(extent.offset);
  while (iterator != begins_by_end_.end() && iterator->second < extent.get_end()) {
    const Extent member = make_extent(iterator->second, iterator->first);
    visit(intersect_extents(member, extent));
    if (member.offset < extent.offset) begins_by_end_.emplace_hint(iterator, extent.offset, member.offset);
    if (member.get_end() > extent.get_end()) {
      iterator->second = extent.get_end();
      return;
    }
    iterator = begins_by_end_.erase(iterator);
  }
}

}  // namespace tidemark::journal
