// Keeps the committed writes that a host's resync may have replaced with older content; see GAP_REASON_CACHE_LOSS.
#pragma once

#include "coordinator/group/journaled_group.h"
#include "coordinator/workflows/holds.h"

namespace tidemark::coordinator {

// Holds the last point before each such resync, once. Until then, that point is pinned as the newest or as the last
// confirmed one, so call this before those pins are updated. Returns whether it has changed `draft`.
bool hold_points_before_resyncs(JournaledGroup& group, GroupDraft& draft);

// After GAP_REASON_REPLACED_BLOCKS, such a hold lasts until the operator deletes it. Returns the warning that names
// those holds, or an empty string.
std::string describe_unconfirmed_resyncs(const GroupStore& store);

}  // namespace tidemark::coordinator
