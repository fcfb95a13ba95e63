// The payload of ReadExtents replies and WriteSalvage requests: a batch whose records tile a list of extents.
#pragma once

#include "base/extent_set.h"
#include "protocol/batch.h"

namespace tidemark {

inline constexpr uint64_t kMaximumExtentBatchBytes = 8 << 20;  // Uncompressed.

struct ExtentContent {
  Extent extent;
  Buffer data;  // Empty for zeros.
};

// `data` holds the concatenated bytes of `extents`.
Buffer encode_extent_batch(StreamId stream_id, VolumeId volume_id, const std::vector<Extent>& extents,
                           const Buffer& data);

// Returns kCorruption unless the records tile `extents`. Adjacent data records are merged.
Result<std::vector<ExtentContent>> decode_extent_batch(Buffer payload, ExtentSet extents);

}  // namespace tidemark
