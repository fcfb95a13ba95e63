// The blocks of a volume that a resync must send.
#pragma once

#include <memory>

#include "base/extent_set.h"

struct roaring_bitmap_s;  // NOLINT(readability-identifier-naming): CRoaring names it.

namespace tidemark::splitter {

// The initial granularity of dirty tracking, and the granularity of hash comparison.
inline constexpr uint64_t kBlockBytes = 4096;

constexpr Extent expand_to_blocks(Extent extent) {
  const uint64_t offset = round_down(extent.offset, kBlockBytes);
  return {offset, round_up(extent.get_end(), kBlockBytes) - offset};
}

// A compressed bitmap. Its block size doubles when an addition takes it beyond `maximum_memory_bytes`, which must be at
// least 128, or beyond 2^32 blocks. The default keeps 4 KiB blocks for a million scattered writes or any 128 GiB.
class DirtyBlocks {
 public:
  explicit DirtyBlocks(uint64_t maximum_memory_bytes);

  // Adds every block that `extent` touches.
  void add(Extent extent);
  // Removes the blocks that lie entirely inside `extent`. Returns whether one of them was dirty.
  bool remove_covered(Extent extent);
  // Removes and returns about `maximum_bytes`, at least one block unless the set is empty. Successive calls sweep the
  // volume, so blocks that are marked again do not starve the others. The last block may exceed the volume's size.
  ExtentSet take_next(uint64_t maximum_bytes);
  // Returns the consecutive dirty blocks at the sweep's position, about `maximum_bytes` at most. There may be none.
  Extent find_next_run(uint64_t maximum_bytes) const;
  // Returns the first runs of dirty blocks from the one that contains `offset`.
  std::vector<Extent> list_extents(uint64_t offset, size_t maximum_count) const;
  void clear();

  bool contains(uint64_t offset) const;
  bool is_empty() const { return block_count_ == 0; }
  uint64_t get_total_bytes() const { return block_count_ * block_bytes_; }
  uint64_t get_block_bytes() const { return block_bytes_; }

 private:
  using Bitmap = std::unique_ptr<roaring_bitmap_s, void (*)(const roaring_bitmap_s*)>;

  // Returns whether a block in [first_block, end_block) was dirty.
  bool remove_range(uint64_t first_block, uint64_t end_block);
  void limit_memory(uint64_t growth_bytes);
  void double_block_size();

  uint64_t maximum_memory_bytes_;
  Bitmap bitmap_;
  uint64_t estimated_memory_bytes_ = 0;  // The last measurement plus an upper bound for each addition since.
  uint64_t block_bytes_ = kBlockBytes;
  uint64_t block_count_ = 0;
  uint64_t sweep_offset_ = 0;
};

}  // namespace tidemark::splitter
