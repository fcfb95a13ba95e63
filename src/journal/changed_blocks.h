// The blocks of a store that have been written since a snapshot last copied them.
#pragma once

#include <bitset>
#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "base/units.h"
#include "journal/block_table.h"

namespace tidemark::journal {

// Thread-safe, and does no I/O. It takes about 100 bytes per region that has a changed block.
class ChangedBlocks {
 public:
  static constexpr uint64_t kRegionBytes = kMebibyte;

  struct Region {
    VolumeId volume_id = 0;
    Extent range;
    std::vector<Extent> extents;  // The changed blocks in `range`, ascending.
  };

  // `extent` is block-aligned.
  void add_extent(VolumeId volume_id, Extent extent);
  // Removes and returns the lowest region.
  std::optional<Region> take_region();
  bool is_empty() const;

 private:
  using Bitmap = std::bitset<kRegionBytes / kBlockBytes>;

  mutable std::mutex mutex_;
  std::map<std::pair<VolumeId, uint64_t>, Bitmap> bitmaps_;  // By the region's offset.
};

}  // namespace tidemark::journal
