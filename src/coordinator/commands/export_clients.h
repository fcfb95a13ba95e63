// Finds the NBD clients of a group's failed-over volumes.
#pragma once

#include "coordinator/group_context.h"

namespace tidemark::coordinator {

// Asks every recovery appliance, because each serves every export. It omits only one that has been down long enough
// for its clients to move, and returns kUnavailable if another does not answer.
Task<Result<uint32_t>> count_export_clients(GroupContext& group);
// Likewise, after a wait of up to 2 s for clients that have just disconnected.
Task<Result<uint32_t>> count_remaining_clients(GroupContext& group);

}  // namespace tidemark::coordinator
