// Failback: copies the failed-over volumes to the source site while they are served, and then cuts over.
//
//   intent committed   every host confirms   PHASE_SAVE: the hosts fill a salvage image   the image is complete
//   copy rounds   no client is connected: generation + 1, SERVING_SITE_NONE
//   streams fenced, PHASE_OVERWRITE to their heads   SERVING_SITE_SOURCE
//
// If a restarted host finds content that is not saved, a PHASE_SAVE round with a new image interrupts the copy.
#pragma once

#include "coordinator/group/replicated_group.h"

namespace tidemark::coordinator {

Status check_failback_is_possible(const pb::GroupSpec& spec);
// Commits the intent, or reactivates the failback in progress.
Task<Status> begin_failback(ReplicatedGroup& group, AdminRequest request);

// Continues the committed failback from whichever step it has reached. After a retryable error, call it again.
Task<Result<Json>> resume_failback(ReplicatedGroup& group);

// Continues the failback of `draft`, which may be suspended.
Status reactivate_failback(JournaledGroup& group, GroupDraft& draft, bool discards_unsaved_content);

}  // namespace tidemark::coordinator
