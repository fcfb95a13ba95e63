// Ends the writes of earlier generations.
#pragma once

#include <vector>

#include "coordinator/group/journaled_group.h"

namespace tidemark::coordinator {

// The time that one attempt of a workflow step waits for the primary copies.
inline constexpr Duration kStepTimeout = 10s;

// Opens the first epoch of the specification's generation on each of `stream_ids`. On success the group's summaries of
// them are final for the earlier generations. If the recovery site served them, their heads are in the floor pin.
Task<Status> fence_streams(JournaledGroup& group, std::vector<StreamId> stream_ids);

}  // namespace tidemark::coordinator
