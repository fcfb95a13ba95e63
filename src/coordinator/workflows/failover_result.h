// What a failover reports to the operator.
#pragma once

#include "coordinator/group/journaled_group.h"

namespace tidemark::coordinator {

// Returns the served point, the holds and the warnings of the failover in progress, whose cut must be resolved.
Json describe_failover(JournaledGroup& group);
// Returns the point, the holds and the warnings of `result` as text, for an error that replaces it.
std::string summarize_failover_result(const Json& result);

}  // namespace tidemark::coordinator
