#include "common/content.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "common/random.h"

namespace tools {
namespace {

constexpr size_t kWordBytes = sizeof(uint64_t);

SectorTag toggle_mask(SectorAddress address, SectorTag tag) {
  Random masks(combine_hashes(address.volume_hash, address.sector));
  return {.run_id = tag.run_id ^ masks(), .write_id = tag.write_id ^ masks()};
}

}  // namespace

uint64_t hash_volume_name(std::string_view name) {
  uint64_t hash = name.size();
  for (const char character : name) hash = combine_hashes(hash, static_cast<unsigned char>(character));
  return hash;
}

void generate_content(SectorAddress address, SectorTag tag, uint32_t compressible_percent, std::span<std::byte> data) {
  const size_t random_bytes =
      std::max(sizeof(SectorTag), kSectorBytes * (100 - compressible_percent) / 100 / kWordBytes * kWordBytes);
  for (size_t offset = 0; offset < data.size(); offset += kSectorBytes, ++address.sector) {
    std::byte* sector = &data[offset];
    const SectorTag header = toggle_mask(address, tag);
    std::memcpy(sector, &header, sizeof(header));
    Random random(combine_hashes(header.run_id, header.write_id));
    for (size_t position = sizeof(header); position < random_bytes; position += kWordBytes) {
      const uint64_t word = random();
      std::memcpy(sector + position, &word, kWordBytes);
    }
    std::memset(sector + random_bytes, 0, kSectorBytes - random_bytes);
  }
}

SectorTag decode_sector_tag(SectorAddress address, const std::byte* sector) {
  SectorTag header;
  std::memcpy(&header, sector, sizeof(header));
  return toggle_mask(address, header);
}

bool is_sector_intact(SectorAddress address, SectorTag tag, uint32_t compressible_percent, const std::byte* sector) {
  std::array<std::byte, kSectorBytes> expected;
  generate_content(address, tag, compressible_percent, expected);
  return std::memcmp(expected.data(), sector, kSectorBytes) == 0;
}

}  // namespace tools
