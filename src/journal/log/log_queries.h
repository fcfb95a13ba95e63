// Searches of the log by position, GSN and time. Each scans only the spans that hold its answer.
#pragma once

#include "journal/view.h"

namespace tidemark::journal {

// These implement the StreamJournal methods of the same names.
Result<std::vector<Batch>> read_batches(const View& view, StreamPosition after, size_t maximum_bytes);
Result<pb::ListWrites::Reply> list_writes(const View& view, const pb::ListWrites& request);
Result<pb::FindLabel::Reply> find_label(const View& view, const pb::FindLabel& request);

}  // namespace tidemark::journal
