// A rollback of some volumes of a synchronous group.
//
// The other volumes need their sync sessions, so the hosts send the restored blocks inside them. Until the rollback
// ends, the final cut can therefore hold partly restored volumes. A failover in that interval first spends one
// generation on records that return those volumes to their content from before the rollback. It offers no point, and
// its end becomes the floor (final_cut.h).
#pragma once

#include "coordinator/group/replicated_group.h"

namespace tidemark::coordinator {

// Begins the interval. The summaries must have every write of the restored volumes.
void begin_partial_rollback(const OfferedPoints& points, GroupDraft& draft, Point latest, uint32_t session_revision);
void end_partial_rollback(GroupDraft& draft);
inline bool has_partly_restored_volumes(const pb::CoordinatorState& state) {
  return !state.partly_restored_volume_ids().empty();
}

// Call it with summaries from after the hosts' round. Returns the change that ends the interval with the rollback. If
// the group has left synchronous mode, it changes nothing, and release_partial_rollback ends the interval at the next
// point.
Task<Result<std::function<void(GroupDraft&)>>> plan_partial_rollback_end(JournaledGroup& group);
void release_partial_rollback(const OfferedPoints& points, GroupDraft& draft);

// Returns kNoSpace if undo_partial_rollback would wait for disk space. Its records cannot use a disk's reserve.
Status check_space_for_undo(const ReplicatedGroup& group);

// Appends the undoing records. Every stream outside `unfenced_hosts` must be fenced in a generation without records. On
// success, it has set `has_undone_partial_rollback` and advanced the generation. If a copy has lost the earlier
// content, it sets `undo_error` too, and the final cut is the newest offered point.
Task<Status> undo_partial_rollback(JournaledGroup& group, HostSet unfenced_hosts);

}  // namespace tidemark::coordinator
