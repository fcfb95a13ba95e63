// The admin operations that the source coordinator delegates to splitters.
#pragma once

#include "source/group_state.h"

namespace tidemark {

// These two hold a point at the recovery site before production's blocks replace those of the copies.
Task<Result<Json>> verify_group(SourceGroupState& state, AdminRequest request);
Task<Result<Json>> discard_backlog(SourceGroupState& state, AdminRequest request);
Task<Result<Json>> accept_volume(SourceGroupState& state, AdminRequest request);

// Waits briefly for the host's report.
Task<Status> check_volume_is_refused(SourceGroupState& state, std::string volume);

// From the recovery coordinator to the host of the volume in the request's arguments.
Task<ReplyResult<pb::RunHostOperation>> forward_volume_operation(SourceGroupState& state, pb::RunHostOperation message);

}  // namespace tidemark
