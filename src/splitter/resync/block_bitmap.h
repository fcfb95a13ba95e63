// A compressed set of equally sized blocks, whose size can double to save memory.
#pragma once

#include <memory>
#include <optional>

#include "base/extent.h"

struct roaring_bitmap_s;  // NOLINT(readability-identifier-naming): CRoaring names it.

namespace tidemark::splitter {

// Every offset must lie within 2^32 blocks from `base_offset`, which must be a multiple of every block size.
class BlockBitmap {
 public:
  BlockBitmap(uint64_t base_offset, uint64_t block_bytes);

  // Adds every block that `extent` touches.
  void add(Extent extent);
  // `other` must have the same base offset. The result has the larger block size.
  void merge_bitmap(BlockBitmap other);
  // Removes the blocks that lie entirely inside `extent`.
  void remove_covered(Extent extent);
  // Returns the first consecutive blocks from the one that contains `offset`, about `maximum_bytes` at most.
  std::optional<Extent> find_run(uint64_t offset, uint64_t maximum_bytes) const;
  bool contains(uint64_t offset) const;
  // Compresses the bitmap, and doubles its block size unless that has saved a quarter of the memory.
  void reduce_memory();

  uint64_t get_total_bytes() const { return block_count_ * block_bytes_; }
  uint64_t get_block_bytes() const { return block_bytes_; }
  // An estimate.
  uint64_t get_memory_bytes() const { return measured_memory_bytes_ + added_memory_bytes_; }

 private:
  using Bitmap = std::unique_ptr<roaring_bitmap_s, void (*)(const roaring_bitmap_s*)>;

  uint64_t get_block_index(uint64_t offset) const { return (offset - base_offset_) / block_bytes_; }
  void measure_memory();
  void compress_containers();
  void double_block_size();

  uint64_t base_offset_;
  uint64_t block_bytes_;
  Bitmap bitmap_;
  uint64_t block_count_ = 0;
  uint64_t measured_memory_bytes_ = 0;
  uint64_t added_memory_bytes_ = 0;  // An upper bound for the additions since the measurement.
};

}  // namespace tidemark::splitter
