#include "simulation/volume_layout.h"

#include <array>
#include <cstring>

#include "base/checksum.h"
#include "support/file_content.h"

namespace tidemark::simulation {
namespace {

constexpr uint64_t kSectorBytes = FileContent::kSectorBytes;
constexpr uint64_t kMinimumCellBytes = 16;
constexpr uint64_t kOddMultiplier = 0x9e3779b97f4a7c15;

using CellContent = std::array<uint64_t, kSectorBytes / sizeof(uint64_t)>;

// Returns the offset of a cell within its region.
uint64_t get_cell_offset(size_t cell_index) {
  const uint64_t split_offset =
      kMinimumCellBytes + (((cell_index * kOddMultiplier) >> 32) % (kSectorBytes - (2 * kMinimumCellBytes)));
  return (cell_index / 2 * kSectorBytes) + (cell_index % 2 * split_offset);
}

// A cell starts with its WriteId. Every third write is compressible.
CellContent generate_cell(uint32_t volume_hash, size_t cell_index, WriteId id) {
  CellContent words{};
  if (id == kZerosId) return words;
  uint64_t state = ((uint64_t{volume_hash} << 32 | id) * kOddMultiplier + cell_index) * kOddMultiplier;
  for (uint64_t& word : words) {
    word = state ^ (state >> 29);
    if (id % 3 != 0) state = (state * kOddMultiplier) + 1;
  }
  std::memcpy(words.data(), &id, sizeof(id));
  return words;
}

}  // namespace

size_t VolumeLayout::count_regions(uint64_t size_bytes) const {
  return std::ranges::count_if(region_offsets, [&](uint64_t offset) { return offset + region_bytes <= size_bytes; });
}

CellRange VolumeLayout::get_region_cells(size_t region_index) const {
  return {region_index * get_cells_per_region(), get_cells_per_region()};
}

Extent VolumeLayout::get_extent(CellRange cells) const {
  const size_t per_region = get_cells_per_region();
  const size_t last = cells.get_end() - 1;
  const uint64_t offset = region_offsets[cells.first / per_region] + get_cell_offset(cells.first % per_region);
  return {offset, region_offsets[last / per_region] + get_cell_offset((last % per_region) + 1) - offset};
}

Buffer VolumeLayout::generate_content(CellRange cells, WriteId id) const {
  const uint32_t volume_hash = compute_crc32c(to_bytes(name));
  Buffer content = Buffer::allocate(get_extent(cells).length);
  uint8_t* cursor = content.data();
  for (size_t cell = cells.first; cell < cells.get_end(); ++cell) {
    const uint64_t length = get_extent({cell, 1}).length;
    std::memcpy(cursor, generate_cell(volume_hash, cell, id).data(), length);
    cursor += length;
  }
  return content;
}

VolumeImage VolumeLayout::decode_content(CellRange cells, ByteSpan content, const std::string& source) const {
  TIDEMARK_CHECK(content.size() == get_extent(cells).length, "{} returned byte_count={} for volume={}", source,
                 content.size(), name);
  const uint32_t volume_hash = compute_crc32c(to_bytes(name));
  VolumeImage ids(cells.count);
  for (size_t cell = cells.first; cell < cells.get_end(); ++cell) {
    const Extent extent = get_extent({cell, 1});
    WriteId& id = ids[cell - cells.first];
    std::memcpy(&id, content.data(), sizeof(id));
    TIDEMARK_CHECK(std::memcmp(content.data(), generate_cell(volume_hash, cell, id).data(), extent.length) == 0,
                   "{} has wrong bytes in volume={} at offset={} length={}, which starts like write={}", source, name,
                   extent.offset, extent.length, id);
    content = content.subspan(extent.length);
  }
  return ids;
}

}  // namespace tidemark::simulation
