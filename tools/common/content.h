// The content of generated writes. Every 512-byte sector names the write that produced it, and the rest of it is a
// pure function of that name and the sector's address, so no payload has to be recorded.
//
//   bytes 0-7    run_id   XOR a mask derived from the volume name and the sector number
//   bytes 8-15   write_id XOR a second mask
//   then         pseudo-random words, then zeros for the compressible share
//
// The masks keep the header incompressible, and make a sector that is stored at a wrong address unrecognizable.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

namespace tools {

constexpr uint32_t kSectorBytes = 512;

struct SectorAddress {
  uint64_t volume_hash = 0;
  uint64_t sector = 0;
};

struct SectorTag {
  uint64_t run_id = 0;
  uint64_t write_id = 0;
};

struct ContentShape {
  uint16_t compressible_percent = 50;
  // The share of the pseudo-random words that depends only on the address, as in a partly changed database page.
  uint16_t unchanged_percent = 0;
};

uint64_t hash_volume_name(std::string_view name);

// Fills `data`, a whole number of sectors starting at `address`.
void generate_content(SectorAddress address, SectorTag tag, ContentShape shape, std::span<std::byte> data);

// Returns an arbitrary tag if generate_content did not produce `sector` for `address`.
SectorTag decode_sector_tag(SectorAddress address, const std::byte* sector);

// Whether `sector` is byte for byte what generate_content produces.
bool is_sector_intact(SectorAddress address, SectorTag tag, ContentShape shape, const std::byte* sector);

}  // namespace tools
