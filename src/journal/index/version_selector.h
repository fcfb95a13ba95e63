// Decides which record versions a set of images needs. It does no I/O.
#pragma once

#include <set>
#include <unordered_map>
#include <vector>

#include "journal/layers/layer.h"

namespace tidemark::journal {

// The bytes of a record that at least one of the images has.
struct Version {
  uint64_t get_visible_bytes() const;
  // The share of the record's stored bytes that corresponds to its visible bytes.
  uint64_t get_live_bytes() const;
  std::vector<Extent> list_visible_extents() const;

  IndexEntry entry;
  std::vector<Extent> visible_parts;  // Ascending. Empty if the whole record is visible.
};

// The images are those at `pins` and the one after every entry.
class VersionSelector {
 public:
  explicit VersionSelector(const std::set<Gsn>& pins) : pins_(pins.begin(), pins.end()) {}

  // `entries` are in key order, and are all entries of one volume in some GSN interval that overlap `range`. Bytes
  // outside `range` do not count as visible. With `drops_leading_zeros`, nothing precedes the interval, so a zeros
  // record is needed only where it hides an older entry.
  std::vector<Version> select_versions(std::span<const IndexEntry> entries, Extent range, bool drops_leading_zeros);
  // Covers all calls so far.
  std::vector<HistorySize> list_history_sizes() const;

 private:
  // Returns the index of the first pin at or above `gsn`.
  size_t find_pin_index(Gsn gsn) const { return std::ranges::lower_bound(pins_, gsn) - pins_.begin(); }
  void add_history_bytes(size_t first_pin_index, size_t end_pin_index, uint64_t bytes);
  void select_of_one_extent(std::span<const IndexEntry> entries, bool drops_leading_zeros,
                            std::vector<Version>& versions);
  void select_overlapping(std::span<const IndexEntry> entries, Extent range, bool drops_leading_zeros,
                          std::vector<Version>& versions);

  std::vector<Gsn> pins_;
  std::unordered_map<uint64_t, uint64_t> history_bytes_;  // By first pin index * pin count + last pin index.
};

}  // namespace tidemark::journal
