// Identifies a command in a group's CommandLog.
#pragma once

#include "base/checksum.h"

namespace tidemark {

// A caller may use one operation_id for different operations.
inline uint64_t get_command_id(std::string_view operation, uint64_t operation_id) {
  return operation_id ^ (uint64_t{compute_crc32c(to_bytes(operation))} << 32);
}

}  // namespace tidemark
