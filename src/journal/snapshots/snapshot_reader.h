// Reads the layers for a copy that is being rebuilt, while trimming and compaction replace them.
//
// A snapshot consists of rounds. Each sends, in key order, the needed versions in one GSN interval: the first up to the
// trim point at its start, and each later one what was trimmed meanwhile. Every chunk is read from the current layers.
// A version that compaction drops before it is sent is hidden by a newer one, which a later round sends.
// No round passes the limit, where the receiver's suffix begins, so a snapshot ends under any load.
#pragma once

#include <functional>
#include <memory>

#include "journal/journal_state.h"
#include "journal/stream_journal.h"

namespace tidemark::journal {

// Calls its argument between two maintenance steps, with the summary that precedes the oldest segment.
using CheckpointRunner = std::function<Status(const std::function<void(const pb::StreamSummary&)>&)>;

void add_chunk_record(pb::SnapshotChunk& chunk, const LayerRecord& record);

// The caller excludes maintenance.
Result<std::unique_ptr<SnapshotReader>> make_snapshot_reader(JournalState& state, const std::string& resume_token,
                                                             const pb::StreamSummary& limit,
                                                             CheckpointRunner run_at_checkpoint);

}  // namespace tidemark::journal
