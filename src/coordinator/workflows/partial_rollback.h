// A rollback of some volumes of a synchronous group.
//
// The other volumes need their sync sessions, so the hosts send the restored blocks inside them. Until the rollback
// ends, the final cut can therefore hold partly restored volumes. A failover in that interval first spends one
// generation on records that return those volumes to their content from before the rollback. It offers no point, and
// its end becomes the floor (final_cut.h).
#pragma once

#include "coordinator/group_context.h"

namespace tidemark::coordinator {

// These two delimit the interval. The summaries must have every write of the restored volumes when it begins.
void begin_partial_rollback(const OfferedPoints& points, GroupDraft& draft, Point latest);
void end_partial_rollback(GroupDraft& draft);
inline bool has_partly_restored_volumes(const pb::CoordinatorState& state) {
  return !state.partly_restored_volume_ids().empty();
}

// Appends those records to `stream_ids`, which must be fenced in a generation without records. On success, it has set
// `has_undone_partial_rollback` and advanced the generation. If a copy has lost the earlier content, it sets
// `undo_error` too, and the final cut is the newest offered point.
Task<Status> undo_partial_rollback(GroupContext& group, std::vector<StreamId> stream_ids);

}  // namespace tidemark::coordinator
