#include "splitter/volume_state/extent_log.h"

#include <algorithm>
#include <utility>

#include "splitter/resync/dirty_blocks.h"

namespace tidemark::splitter {
namespace {

// An entry is the first block's index, followed by this many bits of block count.
constexpr int kCountBits = 24;
constexpr uint64_t kExtentLogMaximumBlockCount = (uint64_t{1} << kCountBits) - 1;
constexpr uint64_t kMaximumBlockIndex = UINT64_MAX >> kCountBits;

uint64_t get_sequence(const IndexedSector& sector) { return sector.content.sequence; }

}  // namespace

void ExtentLog::load(std::vector<IndexedSector> sectors, uint64_t first_sequence) {
  *this = ExtentLog();
  std::erase_if(sectors, [&](const IndexedSector& sector) { return get_sequence(sector) < first_sequence; });
  std::ranges::sort(sectors, {}, get_sequence);
  sectors_.assign(sectors.begin(), sectors.end());
  next_sequence_ = sectors.empty() ? first_sequence : get_sequence(sectors.back()) + 1;
  for (const IndexedSector& sector : sectors) {
    while (index_count_ <= sector.index) free_indexes_.insert(index_count_++);
    free_indexes_.erase(sector.index);
  }
}

std::vector<IndexedSector> ExtentLog::save() {
  saved_retired_indexes_.merge(retired_indexes_);
  return take_unsaved_sectors();
}

std::vector<IndexedSector> ExtentLog::take_unsaved_sectors() {
  const uint64_t first_sequence = std::exchange(first_unsaved_sequence_, UINT64_MAX);
  return {std::ranges::lower_bound(sectors_, first_sequence, {}, get_sequence), sectors_.end()};
}

bool ExtentLog::append_extent(Extent extent) {
  const uint64_t end_index = extent.get_end() / kBlockBytes;
  if (end_index > kMaximumBlockIndex) return false;
  for (uint64_t block_index = extent.offset / kBlockBytes; block_index < end_index;
       block_index += kExtentLogMaximumBlockCount) {
    const bool is_full = is_sealed_ || sectors_.back().content.entry_count == ExtentSector::kEntryCount;
    if (is_full && !append_sector()) return false;
    ExtentSector& sector = sectors_.back().content;
    sector.entries[sector.entry_count++] =
        block_index << kCountBits | std::min(end_index - block_index, kExtentLogMaximumBlockCount);
    first_unsaved_sequence_ = std::min(first_unsaved_sequence_, sector.sequence);
  }
  return true;
}

bool ExtentLog::append_sector() {
  if (free_indexes_.empty() && index_count_ == kMaximumSectorCount) return false;
  const uint64_t index = free_indexes_.empty() ? index_count_++ : free_indexes_.extract(free_indexes_.begin()).value();
  sectors_.push_back({index, {.sequence = next_sequence_++}});
  is_sealed_ = false;
  return true;
}

uint64_t ExtentLog::seal_sector() {
  is_sealed_ = true;
  return next_sequence_;
}

void ExtentLog::retire_sectors(uint64_t end_sequence) {
  for (; !sectors_.empty() && get_sequence(sectors_.front()) < end_sequence; sectors_.pop_front()) {
    retired_indexes_.insert(sectors_.front().index);
  }
}

ExtentSet ExtentLog::get_extents() const {
  ExtentSet extents;
  for (const IndexedSector& sector : sectors_) {
    for (const uint64_t entry : sector.content.entries) {
      if (entry != 0)
        extents.add(Extent{(entry >> kCountBits) * kBlockBytes, (entry & kExtentLogMaximumBlockCount) * kBlockBytes});
    }
  }
  return extents;
}

}  // namespace tidemark::splitter
