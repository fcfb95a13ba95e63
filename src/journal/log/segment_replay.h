// Recovery of a segment that is not indexed.
#pragma once

#include "journal/frames/segment_parity.h"
#include "journal/integrity/damage_log.h"

namespace tidemark::journal {

inline constexpr StreamPosition kLastPosition{UINT64_MAX, UINT64_MAX};

// The effect of an invalid frame below the durable end.
enum class DamagedFrame : uint8_t { kFailsReplay, kEndsReplay };

struct ReplayedSegment {
  WritableSegment writable;
  pb::StreamSummary summary;  // After the last batch.
};

// Reads the segment's valid batches up to position `last`. Damaged data below the durable end is kept and recorded.
Result<ReplayedSegment> replay_segment(const Directory& directory, uint32_t segment_id, StreamPosition last,
                                       DamageLog& damage_log, DamagedFrame damaged_frame = DamagedFrame::kFailsReplay);

// kCorruption if batches are missing between `predecessor`, which may be nullptr, and `segment`.
Status check_segment_follows(const Segment& segment, const Segment* predecessor);
// `file_names` is the sorted listing of the journal's directory.
bool is_last_segment(const WritableSegment& writable, const std::vector<std::string>& file_names);
// Durably ends the log after the replayed batches of `writable`, and returns their parity.
Result<SegmentParity> reset_segment_end(WritableSegment& writable);

}  // namespace tidemark::journal
