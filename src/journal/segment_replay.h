// Recovery of a segment that is not indexed.
#pragma once

#include "journal/damage_log.h"

namespace tidemark::journal {

struct ReplayedSegment {
  WritableSegment writable;
  pb::StreamSummary summary;  // After the last batch.
};

// Reads the segment's valid batches up to position `last`. Damaged data below the durable end is kept and recorded.
Result<ReplayedSegment> replay_segment(const Directory& directory, uint32_t segment_id, StreamPosition last,
                                       DamageLog& damage_log);

}  // namespace tidemark::journal
