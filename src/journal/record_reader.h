// Reads the data of log records by their index entries.
#pragma once

#include <vector>

#include "journal/view.h"

namespace tidemark::journal {

// The bytes of `entry`'s record that start at `volume_offset`. For a delta, `destination` must already hold the base.
struct RecordRead {
  IndexEntry entry;
  uint64_t volume_offset = 0;
  MutableByteSpan destination;
};

// Records that are close in the log share one read. A checksum mismatch is recorded in the view's damage log.
Status read_records(const View& view, std::vector<RecordRead> reads);

}  // namespace tidemark::journal
