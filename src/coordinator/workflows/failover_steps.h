// Executes the steps that failover_planner.h chooses.
#pragma once

#include "coordinator/group/replicated_group.h"

namespace tidemark::coordinator {

// Moves the failover in `draft` to the next generation, which no site serves. It ends any restore.
void start_failover_generation(GroupDraft& draft);

// Continues the committed failover from whichever phase it has reached. After a retryable error, call it again.
Task<Result<Json>> resume_failover(ReplicatedGroup& group);

}  // namespace tidemark::coordinator
