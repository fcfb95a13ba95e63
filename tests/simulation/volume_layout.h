// The parts of a volume that clients write, and the self-identifying content of each write.
#pragma once

#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/extent.h"

namespace tidemark::simulation {

// Identifies the content of a client write.
using WriteId = uint32_t;
inline constexpr WriteId kZerosId = 0;

// The content of each cell of a volume.
using VolumeImage = std::vector<WriteId>;

struct CellRange {
  size_t get_end() const { return first + count; }

  size_t first = 0;
  size_t count = 0;
};

// Clients write whole cells. Each sector of a region is split into two cells at an arbitrary byte, so writes can be
// unaligned although a torn write never splits a cell. The bytes outside the regions stay zero.
struct VolumeLayout {
  static constexpr size_t kCellsPerBlock = 16;  // 4 KiB.

  size_t get_cells_per_region() const { return region_bytes / 256; }
  size_t get_cell_count() const { return region_offsets.size() * get_cells_per_region(); }
  // Returns the number of regions that a volume of `size_bytes` contains.
  size_t count_regions(uint64_t size_bytes) const;
  CellRange get_region_cells(size_t region_index) const;
  Extent get_extent(CellRange cells) const;

  // `cells` must lie within one region.
  Buffer generate_content(CellRange cells, WriteId id) const;
  // The inverse of generate_content. Aborts on a byte that no write produced; `source` names the data in the message.
  VolumeImage decode_content(CellRange cells, ByteSpan content, const std::string& source) const;

  std::string name;
  std::string host;
  uint64_t initial_size_bytes = 0;  // Contains every region but the last.
  uint64_t grown_size_bytes = 0;
  uint64_t size_step_bytes = 0;  // If the volume also has sizes in between.
  uint64_t region_bytes = 0;
  std::vector<uint64_t> region_offsets;  // Ascending multiples of 4 KiB.
  bool is_write_through = false;
  bool is_initially_protected = true;
};

}  // namespace tidemark::simulation
