// Lets the archive answer a repair request that no other copy can.
#pragma once

#include "recovery/history/archived_images.h"

namespace tidemark {

// Like StreamJournal::read_repair_data, for a request about one record of the copy with `history_id` and `tail`.
// kLostData if the archive lacks it.
Task<Result<Buffer>> read_archived_repair_data(const RecordedStream& stream, uint64_t history_id,
                                               pb::StreamSummary tail, std::string encoded_request);

}  // namespace tidemark
