// The admin operations that read a group's points.
#pragma once

#include "coordinator/group_context.h"

namespace tidemark::coordinator {

Task<Result<Json>> list_points(GroupContext& group, AdminRequest request);
// Lists only the writes whose points are offered.
Task<Result<Json>> list_point_writes(GroupContext& group, AdminRequest request);
Task<Result<Json>> show_resolved_point(GroupContext& group, AdminRequest request);

}  // namespace tidemark::coordinator
