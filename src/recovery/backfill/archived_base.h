// The last source of a backfill. The archive supplies only the image at the suffix's start, so the journal loses the
// stream's earlier points and pins.
#pragma once

#include "recovery/storage/copy_store.h"

namespace tidemark {

// Fills `base` with a snapshot of the archived image at `start`, and adds to `received_bytes`. kLostData
// if the archive lacks that image.
Task<Status> fetch_archived_base(const RecordedStream& stream, CopyStore& base, uint64_t history_id,
                                 pb::StreamSummary start, uint64_t& received_bytes);

}  // namespace tidemark
