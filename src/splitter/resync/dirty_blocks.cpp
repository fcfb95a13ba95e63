#include "splitter/resync/dirty_blocks.h"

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

DirtyBlocks::DirtyBlocks(uint64_t maximum_memory_bytes)
    : maximum_memory_bytes_(maximum_memory_bytes), bitmap_(roaring_bitmap_create(), roaring_bitmap_free) {}

void DirtyBlocks::add(Extent extent) {
  if (extent.length == 0) return;
  while ((extent.get_end() - 1) / block_bytes_ >= kMaximumBlockCount) double_block_size();
  const uint64_t first_block = extent.offset / block_bytes_;
  const uint64_t end_block = (extent.get_end() - 1) / block_bytes_ + 1;
  const uint64_t added_count =
      end_block - first_block - roaring_bitmap_range_cardinality(bitmap_.get(), first_block, end_block);
  if (added_count == 0) return;
  roaring_bitmap_add_range(bitmap_.get(), first_block, end_block);
  block_count_ += added_count;
  limit_memory(kContainerOverheadBytes + added_count * sizeof(uint16_t));
}

bool DirtyBlocks::remove_covered(Extent extent) {
  const bool has_removed = remove_range(round_up(extent.offset, block_bytes_) / block_bytes_,
                                        std::min(extent.get_end() / block_bytes_, kMaximumBlockCount));
  if (is_empty()) clear();
  return has_removed;
}

ExtentSet DirtyBlocks::take_next(uint64_t maximum_bytes) {
  ExtentSet extents;
  while (!is_empty() && extents.get_total_bytes() < maximum_bytes) {
    const roaring_uint32_iterator_t next = seek_block(*bitmap_, sweep_offset_ / block_bytes_);
    sweep_offset_ = (next.has_value ? next.current_value : roaring_bitmap_minimum(bitmap_.get())) * block_bytes_;
    const Extent run = find_next_run(maximum_bytes - extents.get_total_bytes());
    remove_range(run.offset / block_bytes_, run.get_end() / block_bytes_);
    extents.add(run);
    sweep_offset_ = run.get_end();
  }
  if (is_empty()) clear();
  return extents;
}

Extent DirtyBlocks::find_next_run(uint64_t maximum_bytes) const {
  const uint64_t first_block = sweep_offset_ / block_bytes_;
  const uint64_t maximum_count = maximum_bytes / block_bytes_ + (maximum_bytes % block_bytes_ == 0 ? 0 : 1);
  const uint64_t end_block = find_run_end(*bitmap_, first_block, first_block + maximum_count);
  return {first_block * block_bytes_, (end_block - first_block) * block_bytes_};
}

std::vector<Extent> DirtyBlocks::list_extents(uint64_t offset, size_t maximum_count) const {
  std::vector<Extent> extents;
  for (auto run = seek_block(*bitmap_, offset / block_bytes_); run.has_value && extents.size() < maximum_count;) {
    const uint64_t end_block = find_run_end(*bitmap_, run.current_value, kMaximumBlockCount);
    extents.push_back({run.current_value * block_bytes_, (end_block - run.current_value) * block_bytes_});
    run = seek_block(*bitmap_, end_block);
  }
  return extents;
}

bool DirtyBlocks::contains(uint64_t offset) const {
  return offset / block_bytes_ < kMaximumBlockCount && roaring_bitmap_contains(bitmap_.get(), offset / block_bytes_);
}

void DirtyBlocks::clear() {
  bitmap_.reset(roaring_bitmap_create());
  block_bytes_ = kBlockBytes;
  block_count_ = 0;
  estimated_memory_bytes_ = 0;
}

bool DirtyBlocks::remove_range(uint64_t first_block, uint64_t end_block) {
  const uint64_t removed_count = roaring_bitmap_range_cardinality(bitmap_.get(), first_block, end_block);
  if (removed_count == 0) return false;
  roaring_bitmap_remove_range(bitmap_.get(), first_block, end_block);
  block_count_ -= removed_count;
  return true;
}

void DirtyBlocks::limit_memory(uint64_t growth_bytes) {
  estimated_memory_bytes_ += growth_bytes;
  if (estimated_memory_bytes_ <= maximum_memory_bytes_) return;
  // A measurement visits every container, so it leaves a quarter of the limit for the additions before the next one.
  while (true) {
    roaring_bitmap_run_optimize(bitmap_.get());
    roaring_bitmap_shrink_to_fit(bitmap_.get());
    estimated_memory_bytes_ = roaring_bitmap_portable_size_in_bytes(bitmap_.get()) +
                              bitmap_->high_low_container.size * kContainerOverheadBytes;
    if (estimated_memory_bytes_ <= maximum_memory_bytes_ / 4 * 3) return;
    double_block_size();
  }
}

void DirtyBlocks::double_block_size() {
  TIDEMARK_PROBE("splitter_dirty_blocks_coarsened");
  Bitmap coarse(roaring_bitmap_create(), roaring_bitmap_free);
  for (roaring_uint32_iterator_t run = seek_block(*bitmap_, 0); run.has_value;) {
    const uint64_t end_block = find_run_end(*bitmap_, run.current_value, kMaximumBlockCount);
    roaring_bitmap_add_range(coarse.get(), run.current_value / 2, (end_block + 1) / 2);
    run = seek_block(*bitmap_, end_block);
  }
  bitmap_ = std::move(coarse);
  block_count_ = roaring_bitmap_get_cardinality(bitmap_.get());
  block_bytes_ *= 2;
}

}  // namespace tidemark::splitter
