// The blocks of a volume that a resync must send.
#pragma once

#include <map>

#include "base/extent_set.h"
#include "splitter/resync/block_bitmap.h"

namespace tidemark::splitter {

// The initial granularity of dirty tracking, and the granularity of hash comparison.
inline constexpr uint64_t kBlockBytes = 4096;

constexpr Extent expand_to_blocks(Extent extent) {
  const uint64_t offset = round_down(extent.offset, kBlockBytes);
  return {offset, round_up(extent.get_end(), kBlockBytes) - offset};
}

// A compressed bitmap for each 16 GiB partition that has dirty blocks. Together they may take `memory_unit_bytes`, and
// as much again per 8 TiB of such partitions. Beyond that, the block size of one partition at a time doubles.
class DirtyBlocks {
 public:
  explicit DirtyBlocks(uint64_t memory_unit_bytes) : memory_unit_bytes_(memory_unit_bytes) {}

  // Adds every block that `extent` touches.
  void add(Extent extent);
  // Moves every block of `other` into this set, in a time that does not depend on the number of runs in equal
  // block sizes.
  void take_blocks(DirtyBlocks& other);
  // Removes the blocks that lie entirely inside `extent`. Returns whether one of them was dirty.
  bool remove_covered(Extent extent);
  // Removes and returns about `maximum_bytes`, at least one block unless the set is empty. Successive calls sweep the
  // volume, so blocks that are marked again do not starve the others. The last block may exceed the volume's size.
  ExtentSet take_next(uint64_t maximum_bytes);
  // Returns the consecutive dirty blocks at the sweep's position, about `maximum_bytes` at most. There may be none.
  Extent find_next_run(uint64_t maximum_bytes) const;
  // Returns the first runs of dirty blocks from the one that contains `offset`. A run ends with its partition.
  std::vector<Extent> list_extents(uint64_t offset, size_t maximum_count) const;
  void clear();

  bool contains(uint64_t offset) const;
  bool is_empty() const { return total_bytes_ == 0; }
  uint64_t get_total_bytes() const { return total_bytes_; }
  uint64_t get_memory_bytes() const { return memory_bytes_; }

 private:
  using Partitions = std::map<uint64_t, BlockBitmap>;  // By index. None is empty.

  // Calls `change(BlockBitmap&)`, and updates the totals.
  template <typename Change>
  void change_partition(Partitions::iterator partition, Change change);
  void limit_memory();
  std::optional<Extent> find_run(uint64_t offset, uint64_t maximum_bytes) const;

  uint64_t memory_unit_bytes_;
  Partitions partitions_;
  uint64_t total_bytes_ = 0;
  uint64_t memory_bytes_ = 0;
  uint64_t sweep_offset_ = 0;
};

}  // namespace tidemark::splitter
