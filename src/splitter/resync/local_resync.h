// Ends a gap without the recovery site, by sending marked blocks instead of comparing them.
#pragma once

#include "splitter/write_path/stream_writer.h"

namespace tidemark::splitter {

// Whether the spill has room for a resync of `resync_bytes`, and for the writes of the range that follows it.
bool can_spill_resync(const HostContext& host, uint64_t resync_bytes);

// For a writer that records without an open epoch; cancel it when that opens. Makes the unverified blocks dirty, once
// the wait has cost about as much as their needless transfer could, and the spill has room for them.
Task<> resync_without_comparison(HostContext& host, StreamWriter& writer);

}  // namespace tidemark::splitter
