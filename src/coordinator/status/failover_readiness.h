// Whether a failover of a group would work now.
#pragma once

#include <string>
#include <vector>

#include "coordinator/group/restorable_group.h"

namespace tidemark::coordinator {

// Returns an entry for each precondition of a failover that has no recent evidence.
std::vector<std::string> list_failover_errors(RestorableGroup& group);
// Reads the archive of an imported group that has not failed over yet, for list_failover_errors.
Task<> refresh_imported_history(RestorableGroup& group);

}  // namespace tidemark::coordinator
