// Reports the restarts after which a loss of acknowledged writes could not be detected.
#pragma once

#include <optional>
#include <string>

#include "coordinator/group/journaled_group.h"

namespace tidemark::coordinator {

// Returns a warning for the status and for a failover, or nullopt if no copy reports such a restart.
std::optional<std::string> describe_unverified_restarts(const JournaledGroup& group);

}  // namespace tidemark::coordinator
