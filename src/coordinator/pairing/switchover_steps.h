// Executes the steps of switchover_planner.h.
#pragma once

#include "coordinator/group_context.h"

namespace tidemark::coordinator {

// Continues from the stored phase. It may be called again after any error.
Task<Result<Json>> resume_switchover(GroupContext& group);

}  // namespace tidemark::coordinator
