// Data that is corrupt and has no other copy. It is replaced by a marker that can be trimmed and copied like data, and
// that fails every read until it is overwritten. See journal/lost-data.md.
#pragma once

#include "journal/journal_state.h"

namespace tidemark::journal {

// Whether a read has failed on a lost record, or on any corrupt data while the journal accepts all losses. While the
// index is damaged, corruption is no loss: the read may succeed once the index has been rebuilt from the log.
bool is_loss(DamageLog& damage_log, const Status& status);

bool has_lost_record(const Batch& batch);

// Returns `batch`, a frame of the log of `view`, with markers in place of the data records that are lost.
Result<Batch> mark_lost_records(const View& view, const Batch& batch);

// Puts markers in place of the layers' damaged records whose loss is accepted.
Status mark_damaged_records(JournalState& state);

}  // namespace tidemark::journal
