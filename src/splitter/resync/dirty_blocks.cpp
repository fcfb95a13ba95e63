#include "splitter/resync/dirty_blocks.h"

#include <algorithm>

#include "base/units.h"

namespace tidemark::splitter {
namespace {

// Doubling a partition's block size blocks the event loop, for a time that is proportional to its runs.
constexpr uint64_t kPartitionBytes = 16 * kGibibyte;
constexpr uint64_t kPartitionsPerMemoryUnit = 512;
// A partition of such blocks is one container of at most 8 KiB.
constexpr uint64_t kMaximumBlockBytes = 256 * kKibibyte;

Extent clip_to_partition(Extent extent, uint64_t partition_index) {
  const uint64_t offset = std::max(extent.offset, partition_index * kPartitionBytes);
  return {offset, std::min(extent.get_end(), (partition_index + 1) * kPartitionBytes) - offset};
}

}  // namespace

template <typename Change>
void DirtyBlocks::change_partition(Partitions::iterator partition, Change change) {
  BlockBitmap& bitmap = partition->second;
  total_bytes_ -= bitmap.get_total_bytes();
  memory_bytes_ -= bitmap.get_memory_bytes();
  change(bitmap);
  if (bitmap.get_total_bytes() == 0) {
    partitions_.erase(partition);
    return;
  }
  total_bytes_ += bitmap.get_total_bytes();
  memory_bytes_ += bitmap.get_memory_bytes();
}

void DirtyBlocks::add(Extent extent) {
  if (extent.length == 0) return;
  for (uint64_t index = extent.offset / kPartitionBytes; index * kPartitionBytes < extent.get_end(); ++index) {
    change_partition(partitions_.try_emplace(index, index * kPartitionBytes, kBlockBytes).first,
                     [&](BlockBitmap& bitmap) { bitmap.add(clip_to_partition(extent, index)); });
  }
  limit_memory();
}

void DirtyBlocks::take_blocks(DirtyBlocks& other) {
  for (auto& [index, source] : other.partitions_) {
    change_partition(partitions_.try_emplace(index, index * kPartitionBytes, kBlockBytes).first,
                     [&source](BlockBitmap& bitmap) { bitmap.merge_bitmap(std::move(source)); });
  }
  other.clear();
  limit_memory();
}

// Among the partitions with the smallest blocks, the densest one saves most and gains the fewest clean bytes.
void DirtyBlocks::limit_memory() {
  while (memory_bytes_ > memory_unit_bytes_ + memory_unit_bytes_ * partitions_.size() / kPartitionsPerMemoryUnit) {
    const auto partition = std::ranges::min_element(partitions_, {}, [](const auto& entry) {
      return std::pair(entry.second.get_block_bytes(), UINT64_MAX - entry.second.get_memory_bytes());
    });
    if (partition->second.get_block_bytes() == kMaximumBlockBytes) return;
    change_partition(partition, [](BlockBitmap& bitmap) { bitmap.reduce_memory(); });
  }
}

bool DirtyBlocks::remove_covered(Extent extent) {
  const uint64_t previous_bytes = total_bytes_;
  for (auto partition = partitions_.lower_bound(extent.offset / kPartitionBytes);
       partition != partitions_.end() && partition->first * kPartitionBytes < extent.get_end();) {
    const Extent part = clip_to_partition(extent, partition->first);
    change_partition(partition++, [part](BlockBitmap& bitmap) { bitmap.remove_covered(part); });
  }
  return total_bytes_ != previous_bytes;
}

std::optional<Extent> DirtyBlocks::find_run(uint64_t offset, uint64_t maximum_bytes) const {
  for (auto entry = partitions_.lower_bound(offset / kPartitionBytes); entry != partitions_.end(); ++entry) {
    if (const std::optional<Extent> run = entry->second.find_run(offset, maximum_bytes)) return run;
  }
  return std::nullopt;
}

ExtentSet DirtyBlocks::take_next(uint64_t maximum_bytes) {
  ExtentSet extents;
  while (!is_empty() && extents.get_total_bytes() < maximum_bytes) {
    const std::optional<Extent> run = find_run(sweep_offset_, maximum_bytes - extents.get_total_bytes());
    sweep_offset_ = run ? run->get_end() : 0;
    if (!run) continue;
    remove_covered(*run);
    extents.add(*run);
  }
  return extents;
}

Extent DirtyBlocks::find_next_run(uint64_t maximum_bytes) const {
  const std::optional<Extent> run = find_run(sweep_offset_, maximum_bytes);
  return run && run->offset <= sweep_offset_ ? *run : Extent{sweep_offset_, 0};
}

std::vector<Extent> DirtyBlocks::list_extents(uint64_t offset, size_t maximum_count) const {
  std::vector<Extent> extents;
  while (extents.size() < maximum_count) {
    const std::optional<Extent> run = find_run(offset, UINT64_MAX);
    if (!run) break;
    extents.push_back(*run);
    offset = run->get_end();
  }
  return extents;
}

bool DirtyBlocks::contains(uint64_t offset) const {
  const auto partition = partitions_.find(offset / kPartitionBytes);
  return partition != partitions_.end() && partition->second.contains(offset);
}

void DirtyBlocks::clear() {
  partitions_.clear();
  total_bytes_ = 0;
  memory_bytes_ = 0;
}

}  // namespace tidemark::splitter
