// How many copies a group's new writes and its older data have.
#pragma once

#include "coordinator/group/journaled_group.h"

namespace tidemark::coordinator {

// Returns the status fields write_copy_count, complete_copy_count and rebuild_remaining_bytes.
Json describe_redundancy(const JournaledGroup& group);

}  // namespace tidemark::coordinator
