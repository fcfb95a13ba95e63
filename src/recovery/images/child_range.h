// What a child stream has of a range of a volume.
#pragma once

#include <vector>

#include "journal/stream_journal.h"

namespace tidemark {

// It is encoded as the length of a serialized pb::ExtentList (u64), that list, and the data.
struct ChildRange {
  std::vector<Extent> written_extents;  // Ascending. The parent supplies the other bytes.
  Buffer data;                          // Of the whole range, or empty if nothing is written.
};

// Returns an encoded ChildRange. Blocks.
Result<Buffer> read_child_range(StreamJournal& journal, VolumeId volume_id, Gsn at, Extent range);
Result<ChildRange> decode_child_range(const Buffer& bytes, Extent range);

}  // namespace tidemark
