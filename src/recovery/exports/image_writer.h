// Writes to test images, on a primary and its backups.
#pragma once

#include <vector>

#include "recovery/replication/replicator.h"

namespace tidemark {

// A write returns when it is durable on every in-sync copy. A client's connection can outlive the copies' processes, so
// it could not tell that a write cache was lost.
class ImageWriter {
 public:
  ImageWriter(CopyContext& context, CopyStore& store, Replicator& replicator);

  // The writes belong to one image and must not share a block. `record` enters the connection table together with them.
  // It has no timeout once they are applied locally.
  Task<Status> write_all(std::vector<OverlayWrite> writes, std::optional<pb::ConnectionChange> record = std::nullopt);
  bool has_uncommitted_writes() const { return uncommitted_write_count_ != 0; }

 private:
  // Returns block-aligned writes with the effect of `write`, so that a backup never reads its own image to apply them.
  Task<Result<std::vector<OverlayWrite>>> align_write(OverlayWrite write);
  // Returns the overlay version that includes the writes.
  Task<Result<uint64_t>> apply_writes(std::vector<OverlayWrite> writes, std::optional<pb::ConnectionChange> record);
  Task<Status> flush_version(uint64_t version);

  CopyContext& context_;
  CopyStore& store_;
  Replicator& replicator_;
  size_t uncommitted_write_count_ = 0;
};

}  // namespace tidemark
