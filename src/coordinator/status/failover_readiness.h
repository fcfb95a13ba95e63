// Whether a failover of a group would work now.
#pragma once

#include <string>
#include <vector>

#include "coordinator/group/replicated_group.h"

namespace tidemark::coordinator {

// Returns an entry for each precondition of a failover that has no recent evidence.
std::vector<std::string> list_failover_errors(ReplicatedGroup& group);

}  // namespace tidemark::coordinator
