// Reads the output of capture-postgres.
#pragma once

#include <functional>
#include <string>

#include "base/buffer.h"
#include "protocol/gsn.h"

namespace tidemark::bench {

inline constexpr VolumeId kTraceVolumeCount = 2;
inline constexpr uint64_t kTraceVolumeBytes = uint64_t{6} << 30;

struct TraceWrite {
  VolumeId volume_id = 0;
  uint64_t offset = 0;
  Buffer data;
  bool is_warmup = false;
};

void read_trace(const std::string& capture_directory, const std::function<void(const TraceWrite&)>& visit);

}  // namespace tidemark::bench
