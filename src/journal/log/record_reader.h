// Reads the data of records in the log and in layers by their index entries.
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

// In both, records that are close in a file share one read, and a checksum mismatch is recorded in the view's damage
// log.
Status read_records(const View& view, std::vector<RecordRead> reads);
// Returns the verified stored bytes of each of `entries`, which have data and are not deltas.
Result<std::vector<Buffer>> read_stored_bytes(const View& view, std::span<const IndexEntry> entries);

}  // namespace tidemark::journal
