// The part of each volume that a load writes and a check reads.
#pragma once

#include <algorithm>
#include <cstdint>

#include "common/content.h"
#include "common/system.h"

namespace tools {

// Extents of kExtentBytes that begin `stride_bytes` apart. A packed offset is an offset in their concatenation.
struct WorkingSet {
  static constexpr uint64_t kExtentBytes = 1 << 20;

  uint64_t size_bytes = UINT64_MAX;
  uint64_t stride_bytes = kExtentBytes;
  uint64_t first_offset = 0;

  bool is_contiguous() const { return stride_bytes == kExtentBytes; }

  void validate_layout() const {
    if (stride_bytes < kExtentBytes) throw_error("stride={} is less than {}", stride_bytes, kExtentBytes);
    if (stride_bytes % kSectorBytes != 0 || first_offset % kSectorBytes != 0) {
      throw_error("stride={} and first_offset={} must be multiples of {}", stride_bytes, first_offset, kSectorBytes);
    }
  }

  uint64_t unpack_offset(uint64_t packed_offset) const {
    return first_offset + (packed_offset / kExtentBytes * stride_bytes) + (packed_offset % kExtentBytes);
  }

  // Returns the bytes of the extents below `volume_offset`. Like contains_offset, it ignores `size_bytes`.
  uint64_t pack_offset(uint64_t volume_offset) const {
    const uint64_t distance_bytes = std::max(volume_offset, first_offset) - first_offset;
    return (distance_bytes / stride_bytes * kExtentBytes) + std::min(distance_bytes % stride_bytes, kExtentBytes);
  }

  bool contains_offset(uint64_t volume_offset) const {
    return volume_offset >= first_offset && (volume_offset - first_offset) % stride_bytes < kExtentBytes;
  }

  uint64_t get_packed_size(uint64_t volume_bytes) const { return std::min(pack_offset(volume_bytes), size_bytes); }
};

}  // namespace tools
