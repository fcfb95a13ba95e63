// Makes the two directions of a deployment answer as one. The admin client and the API server both use it.
#pragma once

#include "api/directions/group_directory.h"

namespace tidemark {

// Runs `request` in the directions that it concerns. A base revision applies to the group's active direction, or
// without a group to the forward one.
Task<Result<Json>> route_across_directions(Runtime& runtime, DirectionExecutor execute, AdminRequest request);

}  // namespace tidemark
