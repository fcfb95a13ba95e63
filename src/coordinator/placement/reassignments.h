// Remembers which copies were reassigned because their appliance was down, and undoes that when it returns.
#pragma once

#include "coordinator/group/journaled_group.h"

namespace tidemark::coordinator {

// What each of two appliances must still receive until it has an in-sync copy.
struct ReassignmentCosts {
  // The original counts half, because its appliance is idle, and would later be rebalanced by moving a whole copy.
  bool should_undo() const { return original_bytes / 2 <= replacement_bytes; }

  uint64_t original_bytes = 0;
  uint64_t replacement_bytes = 0;
};

// Records in `draft` the appliances that are down and that `repaired` replaces in `stream`.
void record_reassignments(JournaledGroup& group, GroupDraft& draft, const pb::StreamSpec& stream,
                          const pb::StreamSpec& repaired);

// Undoes the reassignments whose original has returned, has room, and is cheaper to bring up to date. Forgets finished
// ones.
Task<Status> review_reassignments(JournaledGroup& group);

}  // namespace tidemark::coordinator
