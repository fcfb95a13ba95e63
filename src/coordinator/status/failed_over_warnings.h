// What threatens a failed-over group: hosts that may still accept writes, and the lack of a second site.
#pragma once

#include "coordinator/group/replicated_group.h"

namespace tidemark::coordinator {

// Stores the hosts that have learned of the failover, because a later coordinator may never hear from the source site.
void record_fence_confirmations(const SourceObservation& source, GroupDraft& draft);

// Adds `unfenced_hosts` and `warnings` to the status of a failed-over group.
void add_failed_over_warnings(const ReplicatedGroup& group, Json& details);

}  // namespace tidemark::coordinator
