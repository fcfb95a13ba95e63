// Turns an image that no journal has into the chunks of a snapshot.
#pragma once

#include <set>
#include <span>

#include "journal/journal.pb.h"
#include "protocol/batch.h"

namespace tidemark::journal {

// The snapshot has only the image at the end of `summary`. Not thread-safe.
class ImageEncoder {
 public:
  explicit ImageEncoder(pb::StreamSummary summary) : summary_(std::move(summary)) {}

  // `data` has the bytes of `extents`, each of which fits in one record. Volumes and offsets must ascend.
  Buffer encode_extents(VolumeId volume_id, std::span<const Extent> extents, ByteSpan data);
  Buffer encode_last_chunk();

 private:
  Buffer encode_chunk(pb::SnapshotChunk& chunk);

  const pb::StreamSummary summary_;
  pb::SnapshotCursor cursor_;
  std::set<VolumeId> volume_ids_;
};

}  // namespace tidemark::journal
