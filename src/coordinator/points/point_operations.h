// The admin operations that read a group's points.
#pragma once

#include "coordinator/group/restorable_group.h"

namespace tidemark::coordinator {

Task<Result<Json>> list_points(RestorableGroup& group, AdminRequest request);
// Lists only the writes whose points are offered.
Task<Result<Json>> list_point_writes(RestorableGroup& group, AdminRequest request);
Task<Result<Json>> show_resolved_point(RestorableGroup& group, AdminRequest request);

}  // namespace tidemark::coordinator
