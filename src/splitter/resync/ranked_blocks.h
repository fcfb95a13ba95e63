// Groups blocks of an archived image by their location in the archive. It does no I/O.
//
// Randomly written neighbours are in different frames, so slices in offset order would fetch a frame for each block.
#pragma once

#include <vector>

#include "base/extent_set.h"

namespace tidemark::splitter {

// See pb::ListChangedExtents::Reply::ranks.
struct StorageRank {
  uint64_t offset = 0;
  uint64_t rank = 0;
};

class RankedBlocks {
 public:
  // `ranks` are ascending by offset. A block has the last rank that begins before its end, or else 0.
  void add_blocks(ExtentSet blocks, const std::vector<StorageRank>& ranks);
  // The index entries of so many still fit the recovery appliance's cache.
  bool is_full() const { return extents_.size() >= 1024 * 1024; }
  uint64_t get_total_bytes() const { return total_bytes_; }
  // Removes the blocks with the lowest ranks, up to `maximum_bytes`.
  ExtentSet take_blocks(uint64_t maximum_bytes);

 private:
  struct RankedExtent {
    uint64_t rank = 0;
    Extent extent;
  };

  std::vector<RankedExtent> extents_;
  bool is_sorted_ = true;  // In descending order.
  uint64_t total_bytes_ = 0;
};

}  // namespace tidemark::splitter
