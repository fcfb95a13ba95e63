// Records the committed writes that the source site remembers and the journal lacks; see source/reported_writes.h. A
// failover then serves no write that may depend on them.
#pragma once

#include "coordinator/group/replicated_group.h"

namespace tidemark::coordinator {

// Returns the streams with such a write that is not recorded yet.
std::vector<StreamId> list_unrecorded_write_losses(ReplicatedGroup& group);

Task<Status> record_lost_writes(ReplicatedGroup& group);

}  // namespace tidemark::coordinator
