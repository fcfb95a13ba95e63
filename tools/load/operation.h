#pragma once

#include <cstdint>

#include "common/history.h"

namespace tools {

enum class OperationKind : uint8_t { kDataWrite, kLogWrite, kRead, kFlush, kTrim, kWriteZeroes };

// Volume numbers are indexes into one worker's volumes.
struct Operation {
  OperationKind kind = OperationKind::kDataWrite;
  bool is_fua = false;
  uint32_t volume = 0;
  uint32_t origin_volume = 0;  // The volume of the operation that started this dependency chain.
  uint32_t length = 0;
  uint64_t offset = 0;
  int64_t scheduled_ns = 0;      // Latency is measured from here, so it includes queueing in the generator.
  uint32_t write_id = kNoWrite;  // Assigned at the issue, except to a read.
  uint32_t dependency_id = kNoWrite;

  bool has_payload() const { return kind == OperationKind::kDataWrite || kind == OperationKind::kLogWrite; }
  bool is_write() const { return kind != OperationKind::kRead && kind != OperationKind::kFlush; }
};

}  // namespace tools
