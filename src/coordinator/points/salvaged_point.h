// Keeps the last consistent image of copies that were salvaged from below the group's trim point.
//
// No point of such a copy is offered, and it would trim its whole log. So it suspends trimming until every stream is
// served again, and their newest common point is pinned as the latest one.
#pragma once

#include "coordinator/group/journaled_group.h"

namespace tidemark::coordinator {

// Does nothing unless trimming is suspended. After an error, call it again.
Task<Status> pin_salvaged_point(JournaledGroup& group);

}  // namespace tidemark::coordinator
