// Double writes for replica blocks that a trim changes only in part.
//
// The log cannot restore such a block if a power loss tears it. So its new content is first made durable in one
// sequential file, and only then written in place.
#pragma once

#include "journal/view.h"

namespace tidemark::journal {

// Belongs to one attempt at the unfinished trim of `layout`. Not thread-safe.
class StagedWriter {
 public:
  StagedWriter(const Directory& directory, const Layout& layout, BlockStore& replica);

  // The blocks reach the replica during this or a later call.
  Status write(VolumeId volume_id, uint64_t offset, ByteSpan blocks);
  // Makes every write to the replica durable.
  Status flush();
  // Repeats the writes that were staged last, if they belong to the unfinished trim. It precedes any read of the
  // replica.
  Status recover();

 private:
  Status write_in_place(const pb::StagedBlocks& staged);

  FileSystem& file_system_;
  const std::string path_;
  BlockStore& replica_;
  pb::StagedBlocks pending_;
  uint64_t pending_bytes_ = 0;
};

}  // namespace tidemark::journal
