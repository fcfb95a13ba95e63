#include "splitter/resync/ranked_blocks.h"

#include "splitter/resync/dirty_blocks.h"

namespace tidemark::splitter {

void RankedBlocks::add_blocks(ExtentSet blocks, const std::vector<StorageRank>& ranks) {
  total_bytes_ += blocks.get_total_bytes();
  is_sorted_ = false;
  uint64_t rank = 0;
  const auto add_extent = [&](Extent extent) { extents_.push_back({rank, extent}); };
  for (const StorageRank& next : ranks) {
    blocks.remove({0, round_down(next.offset, kBlockBytes)}, add_extent);
    rank = next.rank;
  }
  std::ranges::for_each(blocks.list_extents(), add_extent);
}

ExtentSet RankedBlocks::take_blocks(uint64_t maximum_bytes) {
  if (!std::exchange(is_sorted_, true)) {
    std::ranges::sort(extents_, std::greater(),
                      [](const RankedExtent& each) { return std::pair(each.rank, each.extent.offset); });
  }
  ExtentSet blocks;
  while (!extents_.empty() && blocks.get_total_bytes() < maximum_bytes) {
    Extent& extent = extents_.back().extent;
    const uint64_t length = std::min(extent.length, maximum_bytes - blocks.get_total_bytes());
    blocks.add({extent.offset, length});
    extent = {extent.offset + length, extent.length - length};
    if (extent.length == 0) extents_.pop_back();
  }
  total_bytes_ -= blocks.get_total_bytes();
  return blocks;
}

}  // namespace tidemark::splitter
