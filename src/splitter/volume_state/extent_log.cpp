#include "splitter/volume_state/extent_log.h"

#include <algorithm>
#include <utility>

#include "splitter/resync/dirty_blocks.h"

namespace tidemark::splitter {
namespace {

// An entry is the first block's index, followed by this many bits of block count.
constexpr int kCountBits = 24;
constexpr uint64_t kMaximumBlockCount = (uint64_t{1} << kCountBits) - 1;
constexpr uint64_t kMaximumBlockIndex = UINT64_MAX >> kCountBits;

}  // namespace

void ExtentLog::load(std::vector<ExtentSector> sectors, uint64_t first_sequence) {
  *this = ExtentLog();
  std::ranges::sort(sectors, {}, &ExtentSector::sequence);
  sectors_.assign(sectors.begin(), sectors.end());
  next_sequence_ = std::max(first_sequence, sectors.empty() ? 0 : sectors.back().sequence + 1);
  stored_first_sequence_ = first_sequence;
  retire_sectors(first_sequence);
}

std::vector<ExtentSector> ExtentLog::save() {
  saved_first_sequence_ = get_first_sequence();
  const uint64_t first_sequence = std::exchange(first_unsaved_sequence_, UINT64_MAX);
  return {std::ranges::lower_bound(sectors_, first_sequence, {}, &ExtentSector::sequence), sectors_.end()};
}

bool ExtentLog::append_extent(Extent extent) {
  const uint64_t block_index = extent.offset / kBlockBytes;
  const uint64_t block_count = extent.length / kBlockBytes;
  if (block_index > kMaximumBlockIndex || block_count > kMaximumBlockCount) return false;
  if (is_sealed_ || sectors_.back().entry_count == ExtentSector::kEntryCount) {
    if (next_sequence_ - stored_first_sequence_ >= kSectorCount) return false;
    sectors_.push_back({.sequence = next_sequence_++});
    is_sealed_ = false;
  }
  ExtentSector& sector = sectors_.back();
  sector.entries[sector.entry_count++] = block_index << kCountBits | block_count;
  first_unsaved_sequence_ = std::min(first_unsaved_sequence_, sector.sequence);
  return true;
}

uint64_t ExtentLog::seal_sector() {
  is_sealed_ = true;
  return next_sequence_;
}

void ExtentLog::retire_sectors(uint64_t end_sequence) {
  while (!sectors_.empty() && sectors_.front().sequence < end_sequence) sectors_.pop_front();
}

ExtentSet ExtentLog::get_extents() const {
  ExtentSet extents;
  for (const ExtentSector& sector : sectors_) {
    for (const uint64_t entry : sector.entries) {
      if (entry != 0)
        extents.add(Extent{(entry >> kCountBits) * kBlockBytes, (entry & kMaximumBlockCount) * kBlockBytes});
    }
  }
  return extents;
}

}  // namespace tidemark::splitter
