// The blocks of a volume that a resync must send.
#pragma once

#include <bitset>
#include <map>

#include "base/extent_set.h"

namespace tidemark::splitter {

// The initial granularity of dirty tracking, and the granularity of hash comparison.
inline constexpr uint64_t kBlockBytes = 4096;

constexpr Extent expand_to_blocks(Extent extent) {
  const uint64_t offset = round_down(extent.offset, kBlockBytes);
  return {offset, round_up(extent.get_end(), kBlockBytes) - offset};
}

// A sparse bitmap in bounded memory: when it needs more than `maximum_page_count` pages, its block size doubles. The
// default bound takes 7 MiB and keeps 4 KiB blocks for any 128 GiB of the volume.
class DirtyBlocks {
 public:
  explicit DirtyBlocks(size_t maximum_page_count) : maximum_page_count_(maximum_page_count) {}

  // Adds every block that `extent` touches.
  void add(Extent extent);
  // Removes the blocks that lie entirely inside `extent`. Returns whether one of them was dirty.
  bool remove_covered(Extent extent);
  // Removes and returns about `maximum_bytes`, at least one block unless the set is empty. Successive calls sweep the
  // volume, so blocks that are marked again do not starve the others. The last block may exceed the volume's size.
  ExtentSet take_next(uint64_t maximum_bytes);
  // Returns the consecutive dirty blocks at the sweep's position, about `maximum_bytes` at most. There may be none.
  Extent find_next_run(uint64_t maximum_bytes) const;
  void clear();

  bool contains(uint64_t offset) const;
  bool is_empty() const { return pages_.empty(); }
  uint64_t get_total_bytes() const { return block_count_ * block_bytes_; }
  uint64_t get_block_bytes() const { return block_bytes_; }

 private:
  static constexpr uint64_t kPageBlocks = 512;
  using Page = std::bitset<kPageBlocks>;
  using PageMap = std::map<uint64_t, Page>;

  // Returns the bits of page `page_index` for the blocks [first_block, end_block).
  static Page make_mask(uint64_t page_index, uint64_t first_block, uint64_t end_block);
  void double_block_size();
  // Returns the page after `page`.
  PageMap::iterator clear_bits(PageMap::iterator page, const Page& mask);

  size_t maximum_page_count_;
  PageMap pages_;  // No page is all zeros.
  uint64_t block_bytes_ = kBlockBytes;
  uint64_t block_count_ = 0;
  uint64_t sweep_offset_ = 0;
};

}  // namespace tidemark::splitter
