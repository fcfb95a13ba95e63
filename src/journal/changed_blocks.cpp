#include "journal/changed_blocks.h"

#include "journal/extents.h"

namespace tidemark::journal {

void ChangedBlocks::add_extent(VolumeId volume_id, Extent extent) {
  const std::scoped_lock lock(mutex_);
  for (const Extent part : split_extent(extent, kRegionBytes)) {
    Bitmap& bitmap = bitmaps_[{volume_id, round_down(part.offset, kRegionBytes)}];
    for (uint64_t offset = part.offset; offset < part.get_end(); offset += kBlockBytes) {
      bitmap.set(offset % kRegionBytes / kBlockBytes);
    }
  }
}

std::optional<ChangedBlocks::Region> ChangedBlocks::take_region() {
  const std::scoped_lock lock(mutex_);
  if (bitmaps_.empty()) return std::nullopt;
  const auto entry = bitmaps_.extract(bitmaps_.begin());
  Region region{.volume_id = entry.key().first, .range = {entry.key().second, kRegionBytes}};
  for (size_t index = 0; index < entry.mapped().size(); ++index) {
    if (entry.mapped()[index]) append_extent(region.extents, {region.range.offset + index * kBlockBytes, kBlockBytes});
  }
  return region;
}

bool ChangedBlocks::is_empty() const {
  const std::scoped_lock lock(mutex_);
  return bitmaps_.empty();
}

}  // namespace tidemark::journal
