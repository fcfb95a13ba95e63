// The recovery site's part in stopping the hosts' writes for a planned failover or a rollback; see source/write_stop.h.
#pragma once

#include "coordinator/group_context.h"

namespace tidemark::coordinator {

// Returns only with kStaleEpoch, once the source site reports that it has aborted the write stop.
Task<Status> fail_on_aborted_write_stop(GroupContext& group);

// On success, the source site has not aborted the write stop and never will. Otherwise the workflow must be cancelled.
Task<Status> confirm_write_stop(GroupContext& group);

// After a cancellation, waits briefly for the hosts and says whether they accept writes again.
Task<std::string> describe_resumption(GroupContext& group);

}  // namespace tidemark::coordinator
