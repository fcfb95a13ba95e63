// Reads a replica and its pins for a copy that is being rebuilt, while maintenance changes them.
//
// Each store is scanned once, and every block that is written behind the scan is sent again. The snapshot ends at an
// instant between two maintenance steps at which nothing is left to send, so it equals the stores at that instant.
#pragma once

#include <functional>
#include <memory>

#include "journal/journal_state.h"
#include "journal/stream_journal.h"

namespace tidemark::journal {

// Calls its argument between two maintenance steps, with the summary that precedes the oldest segment.
using CheckpointRunner = std::function<Status(const std::function<void(const pb::StreamSummary&)>&)>;

std::unique_ptr<SnapshotReader> make_snapshot_reader(const JournalState& state, CheckpointRunner run_at_checkpoint);

}  // namespace tidemark::journal
