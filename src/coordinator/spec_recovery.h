// Brings a recovery site that was restored from a backup up to the source site's specification of a group.
#pragma once

#include "coordinator/group_context.h"

namespace tidemark::coordinator {

// The source site only copies the specification, so it has a higher revision only if this site has lost changes.
bool has_lost_spec_changes(const GroupContext& group);
// Adopts the source site's specification, unless a workflow is in progress or the group is failed over in either one.
Task<Status> recover_lost_spec(GroupContext& group);

// For a failover that has begun before the lost specification was recovered. The hosts may already have written in a
// later generation, which the failover could not fence.
Task<Status> skip_lost_generations(GroupContext& group);

}  // namespace tidemark::coordinator
