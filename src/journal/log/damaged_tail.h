// A log whose unindexed segments have a damaged header, or are truncated or missing, cannot be opened. The batches
// before the damage are its *intact prefix*. Both functions block, and require that the journal is not open.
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

}  // namespace tidemark::journal
