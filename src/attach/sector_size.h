// Reads the sector size that an export's GPT states by the offset of its header. An MBR states none.
#pragma once

#include <optional>

#include "io/network/byte_stream.h"

namespace tidemark::attach {

// Returns nullopt without a GPT. `stream` must be in the transmission phase, without a pending request. It reads at
// least once, and a read that the server fails counts as zeros.
Task<Result<std::optional<uint32_t>>> read_gpt_sector_size(ByteStream& stream);

}  // namespace tidemark::attach
