// Executes the steps of switchover_planner.h.
#pragma once

#include "coordinator/group/restorable_group.h"
#include "coordinator/pairing/paired_direction.h"

namespace tidemark::coordinator {

// Continues from the stored phase. It may be called again after any error.
Task<Result<Json>> resume_switchover(RestorableGroup& group, PairedDirection& paired);

}  // namespace tidemark::coordinator
