#include "splitter/resync/block_bitmap.h"

#include <roaring/roaring.h>

#include <algorithm>

#include "base/check.h"

namespace tidemark::splitter {
namespace {

constexpr uint64_t kMaximumBlockCount = uint64_t{1} << 32;
// The memory of a container beyond its values: two allocations and its entry in the bitmap's index.
constexpr uint64_t kContainerOverheadBytes = 64;

// Returns an iterator at the first value that is not below `block`.
roaring_uint32_iterator_t seek_block(const roaring_bitmap_t& bitmap, uint64_t block) {
  roaring_uint32_iterator_t iterator;
  roaring_init_iterator(&bitmap, &iterator);
  iterator.has_value = block < kMaximumBlockCount && roaring_move_uint32_iterator_equalorlarger(&iterator, block);
  return iterator;
}

// Returns the first block in [block, limit) that is not in `bitmap`, or `limit`.
uint64_t find_run_end(const roaring_bitmap_t& bitmap, uint64_t block, uint64_t limit) {
  for (uint64_t step = 1; step > 0 && block < limit;) {
    step = std::min(step, limit - block);
    const bool is_full = roaring_bitmap_range_cardinality(&bitmap, block, block + step) == step;
    if (is_full) block += step;
    step = is_full ? step * 2 : step / 2;
  }
  return block;
}

}  // namespace

BlockBitmap::BlockBitmap(uint64_t base_offset, uint64_t block_bytes)
    : base_offset_(base_offset), block_bytes_(block_bytes), bitmap_(roaring_bitmap_create(), roaring_bitmap_free) {}

void BlockBitmap::add(Extent extent) {
  const uint64_t first_block = get_block_index(extent.offset);
  const uint64_t end_block = get_block_index(extent.get_end() - 1) + 1;
  const uint64_t added_count =
      end_block - first_block - roaring_bitmap_range_cardinality(bitmap_.get(), first_block, end_block);
  if (added_count == 0) return;
  roaring_bitmap_add_range(bitmap_.get(), first_block, end_block);
  block_count_ += added_count;
  added_memory_bytes_ += kContainerOverheadBytes + added_count * sizeof(uint16_t);
  // A measurement visits every container, so its interval is proportional to their number.
  if (added_memory_bytes_ > measured_memory_bytes_ / 8) measure_memory();
}

void BlockBitmap::merge_bitmap(BlockBitmap other) {
  while (block_bytes_ < other.block_bytes_) double_block_size();
  while (other.block_bytes_ < block_bytes_) other.double_block_size();
  roaring_bitmap_or_inplace(bitmap_.get(), other.bitmap_.get());
  block_count_ = roaring_bitmap_get_cardinality(bitmap_.get());
  measure_memory();
}

void BlockBitmap::remove_covered(Extent extent) {
  const uint64_t first_block = get_block_index(round_up(extent.offset, block_bytes_));
  const uint64_t end_block = get_block_index(extent.get_end());
  const uint64_t removed_count = roaring_bitmap_range_cardinality(bitmap_.get(), first_block, end_block);
  if (removed_count == 0) return;
  roaring_bitmap_remove_range(bitmap_.get(), first_block, end_block);
  block_count_ -= removed_count;
}

std::optional<Extent> BlockBitmap::find_run(uint64_t offset, uint64_t maximum_bytes) const {
  const roaring_uint32_iterator_t first = seek_block(*bitmap_, get_block_index(std::max(offset, base_offset_)));
  if (!first.has_value) return std::nullopt;
  const uint64_t maximum_count = maximum_bytes / block_bytes_ + (maximum_bytes % block_bytes_ == 0 ? 0 : 1);
  const uint64_t end_block =
      find_run_end(*bitmap_, first.current_value, std::min(first.current_value + maximum_count, kMaximumBlockCount));
  return Extent{base_offset_ + first.current_value * block_bytes_, (end_block - first.current_value) * block_bytes_};
}

bool BlockBitmap::contains(uint64_t offset) const {
  return roaring_bitmap_contains(bitmap_.get(), get_block_index(offset));
}

void BlockBitmap::measure_memory() {
  measured_memory_bytes_ =
      roaring_bitmap_portable_size_in_bytes(bitmap_.get()) + bitmap_->high_low_container.size * kContainerOverheadBytes;
  added_memory_bytes_ = 0;
}

void BlockBitmap::compress_containers() {
  roaring_bitmap_run_optimize(bitmap_.get());
  roaring_bitmap_shrink_to_fit(bitmap_.get());
  measure_memory();
}

void BlockBitmap::reduce_memory() {
  const uint64_t previous_bytes = get_memory_bytes();
  compress_containers();
  if (get_memory_bytes() <= previous_bytes / 4 * 3) return;
  TIDEMARK_PROBE("splitter_dirty_blocks_coarsened");
  double_block_size();
}

void BlockBitmap::double_block_size() {
  Bitmap coarse(roaring_bitmap_create(), roaring_bitmap_free);
  for (roaring_uint32_iterator_t run = seek_block(*bitmap_, 0); run.has_value;) {
    const uint64_t end_block = find_run_end(*bitmap_, run.current_value, kMaximumBlockCount);
    roaring_bitmap_add_range(coarse.get(), run.current_value / 2, (end_block + 1) / 2);
    run = seek_block(*bitmap_, end_block);
  }
  bitmap_ = std::move(coarse);
  block_count_ = roaring_bitmap_get_cardinality(bitmap_.get());
  block_bytes_ *= 2;
  compress_containers();
}

}  // namespace tidemark::splitter
