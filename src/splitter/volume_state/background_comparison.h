// Compares the volumes that may have been replaced by an old copy with the recovery site, while they are replicated.
#pragma once

#include "splitter/write_path/stream_writer.h"

namespace tidemark::splitter {

// Returns true when no volume has a pending comparison, or false after it has refused one. The writer must be
// recording throughout. It reads for at most a fifth of the time, and keeps its progress in the volumes' states.
Task<bool> run_pending_comparisons(HostContext& host, StreamWriter& writer);

// Returns the bytes that the pending comparisons have not reached, including holes.
uint64_t count_uncompared_bytes(const StreamWriter& writer);

}  // namespace tidemark::splitter
