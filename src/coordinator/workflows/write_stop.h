// The recovery site's part in stopping the hosts' writes for a planned failover or a rollback; see source/write_stop.h.
#pragma once

#include "coordinator/group/replicated_group.h"

namespace tidemark::coordinator {

// Returns only with kStaleEpoch, once the source site reports that it has aborted the write stop.
Task<Status> fail_on_aborted_write_stop(ReplicatedGroup& group);
// Also fails once the source site has been silent for long enough to have aborted it.
Task<Status> fail_on_resumed_source(ReplicatedGroup& group);

// On success, the source site has not aborted the write stop. It may still abort a rollback of which no host has begun
// to overwrite. On failure the workflow must be cancelled.
Task<Status> confirm_write_stop(StoredGroup& group);
// For a rollback in PHASE_OVERWRITE. Returns only with kStaleEpoch, once it is certain that the source site has
// aborted.
Task<Status> fail_on_confirmed_abort(ReplicatedGroup& group);

// Call it in the transaction that cancels the workflow.
void record_write_stop_cancellation(GroupDraft& draft);
// Clears that record once every host has applied the cancellation.
void record_resumption(const ReplicatedGroup& group, GroupDraft& draft);
// Names the hosts that may not have applied it yet, and the remedy. Returns an empty string if there are none.
std::string describe_pending_resumption(const ReplicatedGroup& group);

// After a cancellation, waits briefly for the hosts and says whether they accept writes again.
Task<std::string> describe_resumption(ReplicatedGroup& group);

}  // namespace tidemark::coordinator
