// Finds the unit of an export's partition table, which NBD does not carry.
#pragma once

#include "io/byte_stream.h"

namespace tidemark::attach {

inline constexpr uint32_t kDefaultSectorBytes = 512;

// Returns 4096 for a GPT from a disk with such sectors. `stream` must be in the transmission phase, without a
// pending request. It reads at least once, and a read that the server fails counts as zeros.
Task<Result<uint32_t>> detect_sector_size(ByteStream& stream);

}  // namespace tidemark::attach
