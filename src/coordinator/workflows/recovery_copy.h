// What a volume's content is at the recovery site, when a rollback makes it differ from its stream's last consistent
// image.
#pragma once

#include "coordinator/group/journaled_group.h"

namespace tidemark::coordinator {

// Whether that image has a part of a rollback of the volume, which a failover could not undo; see partial_rollback.h.
bool has_missed_undo(const OfferedPoints& points, const pb::CoordinatorState& state, StreamId stream_id,
                     VolumeId volume_id);

// For `volume accept --keep recovery`. Returns kFailedPrecondition if the volume has missed an undo, or if its
// image precedes the last change of sites.
Task<ReplyResult<pb::CheckRecoveryCopy>> check_recovery_copy(JournaledGroup& group, pb::CheckRecoveryCopy request);

}  // namespace tidemark::coordinator
