// A log whose unindexed segments have a damaged header, or are truncated or missing, cannot be opened. The batches
// before the damage are its *intact prefix*. All functions block, and require that the journal is not open.
#pragma once

#include <optional>

#include "journal/journal_cache.h"
#include "protocol/gsn.h"

namespace tidemark::journal {

// Returns the last position of the intact prefix, or nullopt if the log has no such damage. Changes no segment.
// kCorruption if the prefix would not be a readable journal.
Result<std::optional<StreamPosition>> find_intact_position(const Directory& directory);

// Durably removes everything after the intact prefix. An interruption leaves the same prefix.
Status discard_damaged_tail(const Directory& directory);

// Whether the journal in `path` has ever stored a batch, which is assumed if its last segment is damaged. False if it
// is absent or its initialization is incomplete. Changes no file.
Result<bool> has_stored_batch(FileSystem& file_system, const std::string& path);

}  // namespace tidemark::journal
