// Combines the two directions' answers about a group's points.
#pragma once

#include "control/admin/admin_request.h"
#include "protocol/gsn.h"

namespace tidemark {

// Returns the zero GSN unless `entry` has a point in `field`.
Gsn get_point_field(const Json& entry, const char* field);

// `list` is a point.list result with the ranges and gaps of both directions. Sorts the ranges, and leaves one gap
// between each two. Each range must have its `direction`.
void order_point_list(Json& list);

}  // namespace tidemark
