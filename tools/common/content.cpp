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

void fill_random_words(std::span<std::byte> bytes, uint64_t seed) {
  Random random(seed);
  for (size_t position = 0; position < bytes.size(); position += kWordBytes) {
    const uint64_t word = random();
    std::memcpy(&bytes[position], &word, kWordBytes);
  }
}

}  // namespace

uint64_t hash_volume_name(std::string_view name) {
  uint64_t hash = name.size();
  for (const char character : name) hash = combine_hashes(hash, static_cast<unsigned char>(character));
  return hash;
}

void generate_content(SectorAddress address, SectorTag tag, ContentShape shape, std::span<std::byte> data) {
  const size_t random_bytes =
      std::max(sizeof(SectorTag), kSectorBytes * (100 - shape.compressible_percent) / 100 / kWordBytes * kWordBytes);
  const size_t changed_bytes =
      std::max(sizeof(SectorTag), random_bytes * (100 - shape.unchanged_percent) / 100 / kWordBytes * kWordBytes);
  for (size_t offset = 0; offset < data.size(); offset += kSectorBytes, ++address.sector) {
    std::byte* sector = &data[offset];
    const SectorTag header = toggle_mask(address, tag);
    std::memcpy(sector, &header, sizeof(header));
    fill_random_words({sector + sizeof(header), sector + changed_bytes},
                      combine_hashes(header.run_id, header.write_id));
    fill_random_words({sector + changed_bytes, sector + random_bytes},
                      combine_hashes(~address.volume_hash, address.sector));
    std::memset(sector + random_bytes, 0, kSectorBytes - random_bytes);
  }
}

SectorTag decode_sector_tag(SectorAddress address, const std::byte* sector) {
  SectorTag header;
  std::memcpy(&header, sector, sizeof(header));
  return toggle_mask(address, header);
}

bool is_sector_intact(SectorAddress address, SectorTag tag, ContentShape shape, const std::byte* sector) {
  std::array<std::byte, kSectorBytes> expected;
  generate_content(address, tag, shape, expected);
  return std::memcmp(expected.data(), sector, kSectorBytes) == 0;
}

}  // namespace tools
