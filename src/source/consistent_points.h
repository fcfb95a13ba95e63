// `point.reserve` grants one point per group, such that together they are one consistent cut.
//
// It first holds the new writes of all groups. Then each group grants its point, and releases its writes. So a write in
// one of the points was issued before the last hold began, and every write acknowledged by then is in its own group's.
#pragma once

#include "protocol/write_hold.pb.h"
#include "source/source_coordinator.h"

namespace tidemark {

// `point.current`: the point of one group needs no hold.
Task<Result<Json>> grant_current_point(SourceCoordinator& coordinator, AdminRequest request);

// Runs on any source appliance. A group that cannot take part gets an error instead of a point.
Task<Result<Json>> reserve_points(ApplianceContext& context, AdminRequest request);

Task<ReplyResult<pb::HoldWrites>> hold_group_writes(SourceCoordinator& coordinator, pb::HoldWrites request);
Task<ReplyResult<pb::ReleaseWrites>> release_group_writes(SourceCoordinator& coordinator, pb::ReleaseWrites request);

}  // namespace tidemark
