// Holds the content of the streams that a failover leaves out: their newest cuts, and the writes that no cut can have
// (journal_tails.h).
//
// A failover does not wait for their copies. So a stream without a summary gets its holds when it has one, and a stream
// that the failover has not fenced gets them again when it is fenced.
#pragma once

#include "coordinator/group/journaled_group.h"
#include "coordinator/points/image_cut.h"

namespace tidemark::coordinator {

// Adds the holds of the newest exclusion in `draft`, and lists them in the failover's intent. `final_cut` has writes of
// excluded streams that no point has.
void hold_excluded_streams(JournaledGroup& group, GroupDraft& draft, const std::optional<ImageCut>& final_cut);

bool has_deferred_holds(const pb::CoordinatorState::Exclusion& exclusion);

// Fences the excluded streams whose copies have returned.
Task<Status> fence_excluded_streams(JournaledGroup& group);

// Adds the deferred holds of one exclusion, or returns false if none can be added now. Every stream must have a
// summary. Trimming must wait until it returns false.
bool hold_deferred_exclusion(JournaledGroup& group, GroupDraft& draft);

}  // namespace tidemark::coordinator
