#include "splitter/resync/dirty_blocks.h"

#include <algorithm>

#include "base/check.h"

namespace tidemark::splitter {

DirtyBlocks::Page DirtyBlocks::make_mask(uint64_t page_index, uint64_t first_block, uint64_t end_block) {
  const uint64_t page_start = page_index * kPageBlocks;
  const uint64_t first = std::max(first_block, page_start) - page_start;
  const uint64_t end = std::min(end_block, page_start + kPageBlocks) - page_start;
  return Page().set() >> (kPageBlocks - (end - first)) << first;
}

void DirtyBlocks::add(Extent extent) {
  if (extent.length == 0) return;
  while (extent.length / block_bytes_ / kPageBlocks > maximum_page_count_) double_block_size();
  const uint64_t first_block = extent.offset / block_bytes_;
  const uint64_t end_block = (extent.get_end() - 1) / block_bytes_ + 1;
  for (uint64_t page_index = first_block / kPageBlocks; page_index * kPageBlocks < end_block; ++page_index) {
    Page& page = pages_[page_index];
    const Page added = make_mask(page_index, first_block, end_block) & ~page;
    page |= added;
    block_count_ += added.count();
  }
  while (pages_.size() > maximum_page_count_) double_block_size();
}

bool DirtyBlocks::remove_covered(Extent extent) {
  const uint64_t first_block = round_up(extent.offset, block_bytes_) / block_bytes_;
  const uint64_t end_block = extent.get_end() / block_bytes_;
  if (first_block >= end_block) return false;
  const uint64_t previous_count = block_count_;
  auto page = pages_.lower_bound(first_block / kPageBlocks);
  while (page != pages_.end() && page->first * kPageBlocks < end_block) {
    page = clear_bits(page, make_mask(page->first, first_block, end_block));
  }
  const bool has_removed = block_count_ != previous_count;
  if (is_empty()) clear();
  return has_removed;
}

ExtentSet DirtyBlocks::take_next(uint64_t maximum_bytes) {
  ExtentSet extents;
  while (!is_empty() && extents.get_total_bytes() < maximum_bytes) {
    const uint64_t sweep_block = sweep_offset_ / block_bytes_;
    const auto page = pages_.lower_bound(sweep_block / kPageBlocks);
    if (page == pages_.end()) {
      sweep_offset_ = 0;
      continue;
    }
    const uint64_t page_start = page->first * kPageBlocks;
    uint64_t block = std::max(sweep_block, page_start);
    Page taken;
    for (; block < page_start + kPageBlocks && extents.get_total_bytes() < maximum_bytes; ++block) {
      if (!page->second[block - page_start]) continue;
      taken.set(block - page_start);
      extents.add(Extent{block * block_bytes_, block_bytes_});
    }
    sweep_offset_ = block * block_bytes_;
    clear_bits(page, taken);
  }
  if (is_empty()) clear();
  return extents;
}

Extent DirtyBlocks::find_next_run(uint64_t maximum_bytes) const {
  const uint64_t first_block = sweep_offset_ / block_bytes_;
  uint64_t block = first_block;
  while ((block - first_block) * block_bytes_ < maximum_bytes) {
    const auto page = pages_.find(block / kPageBlocks);
    if (page == pages_.end() || !page->second[block % kPageBlocks]) break;
    block += block % kPageBlocks == 0 && page->second.all() ? kPageBlocks : 1;
  }
  return {first_block * block_bytes_, (block - first_block) * block_bytes_};
}

bool DirtyBlocks::contains(uint64_t offset) const {
  const uint64_t block = offset / block_bytes_;
  const auto page = pages_.find(block / kPageBlocks);
  return page != pages_.end() && page->second[block % kPageBlocks];
}

void DirtyBlocks::clear() {
  pages_.clear();
  block_bytes_ = kBlockBytes;
  block_count_ = 0;
}

DirtyBlocks::PageMap::iterator DirtyBlocks::clear_bits(PageMap::iterator page, const Page& mask) {
  block_count_ -= (page->second & mask).count();
  page->second &= ~mask;
  return page->second.none() ? pages_.erase(page) : std::next(page);
}

void DirtyBlocks::double_block_size() {
  TIDEMARK_PROBE("splitter_dirty_blocks_coarsened");
  PageMap coarse_pages;
  block_count_ = 0;
  for (const auto& [page_index, page] : pages_) {
    Page half;
    for (uint64_t bit = 0; bit < kPageBlocks; bit += 2) {
      if (page[bit] || page[bit + 1]) half.set(bit / 2);
    }
    block_count_ += half.count();
    coarse_pages.try_emplace(coarse_pages.end(), page_index / 2)->second |= half << (page_index % 2 * kPageBlocks / 2);
  }
  pages_ = std::move(coarse_pages);
  block_bytes_ *= 2;
}

}  // namespace tidemark::splitter
