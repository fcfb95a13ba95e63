// Writes to test images, on a primary and its backups.
#pragma once

#include <vector>

#include "recovery/replicator.h"

namespace tidemark {

// A write returns when every in-sync copy has applied it. It is durable after a flush, or within about a second.
class ImageWriter {
 public:
  ImageWriter(CopyContext& context, CopyStore& store, Replicator& replicator);

  // It has no timeout once the write is applied locally, so that a retry cannot apply it twice.
  Task<Status> write(OverlayWrite write, bool force_unit_access);
  // Covers all images of the stream.
  Task<Status> flush();

 private:
  // Returns block-aligned writes with the effect of `write`, so that a backup never reads its own image to apply them.
  Task<Result<std::vector<OverlayWrite>>> align_write(OverlayWrite write);
  Task<> flush_periodically();
  bool has_unflushed_writes() const;

  CopyContext& context_;
  CopyStore& store_;
  Replicator& replicator_;
  Signal written_;
  TaskScope tasks_;
};

}  // namespace tidemark
