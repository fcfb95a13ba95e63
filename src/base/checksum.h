// Checksums for integrity and hashes for comparison.
#pragma once

#include <array>
#include <cstdint>

#include "base/buffer.h"

namespace tidemark {

// Standard CRC32C. Pass the checksum of the preceding bytes as `previous` to continue it.
uint32_t compute_crc32c(ByteSpan bytes, uint32_t previous = 0);

// XXH3-128 in canonical (big-endian) byte order.
using ContentHash = std::array<uint8_t, 16>;
ContentHash compute_content_hash(ByteSpan bytes);

bool is_all_zeros(ByteSpan bytes);

}  // namespace tidemark
