// Records the committed writes that the source site remembers and the journal lacks; see source/reported_writes.h. A
// failover then serves no write that may depend on them.
#pragma once

#include "coordinator/group/replicated_group.h"

namespace tidemark::coordinator {

// Returns the streams with such a write that is not recorded yet.
std::vector<StreamId> list_unrecorded_write_losses(ReplicatedGroup& group);

Task<Status> record_lost_writes(ReplicatedGroup& group);

// The source site's record trails the writes, so it does not rule out a loss in Retention.possible_restore. This
// records one after the end of each stream. Without `may_have_later_writes`, it first waits for the source site.
void resolve_possible_restore(ReplicatedGroup& group, GroupDraft& draft);

}  // namespace tidemark::coordinator
