// Combines two copies of frames that are damaged in both, at different offsets. See journal/frame-repair.md.
#pragma once

#include <optional>
#include <vector>

#include "journal/journal.pb.h"
#include "journal/view.h"

namespace tidemark::journal {

// Consecutive frames that are invalid or have corrupt data.
struct DamagedRun {
  StreamPosition after;  // Of the preceding batch.
  StreamPosition last;   // The run has no later batch.
  Extent file_extent;
};

// Returns the runs between `start` and `end_offset` of `segment`.
Result<std::vector<DamagedRun>> list_damaged_runs(const Segment& segment, const LogSpan& start, uint64_t end_offset);

// Adds the stored bytes of the runs that may have a batch which `request` asks for.
Status add_damaged_runs(const View& view, const pb::RepairRequest& request, pb::RepairReply& reply);

// Inserts the batches of the runs of `reply` into the ascending `batches`, if their headers are intact in one copy or
// combine to intact ones. They have the encoding of `segment`. A record that does not combine keeps its local bytes.
Status insert_combined_batches(const Segment& segment, const pb::RepairReply& reply, std::vector<Batch>& batches);

// Returns the stored bytes of the record of `entry`, if `segment` and the runs of `reply` together have them.
Result<std::optional<Buffer>> combine_damaged_record(const Segment& segment, const IndexEntry& entry,
                                                     const pb::RepairReply& reply);

}  // namespace tidemark::journal
