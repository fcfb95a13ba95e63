// Rollback: makes the production volumes equal to an offered point, on every host or on none.
//
//   intent and pin committed   every host confirms and drains   undo bookmark, PHASE_OVERWRITE
//   every host has overwritten and committed its revert records   restore removed
#pragma once

#include "coordinator/group/restorable_group.h"
#include "coordinator/pairing/paired_direction.h"
#include "coordinator/points/point_resolver.h"

namespace tidemark::coordinator {

// Returns the cause and the remedy.
std::string describe_suspended_rollback(const pb::RestoreIntent& intent);

// Validates `request` and resolves its point. It changes nothing.
Task<Result<ResolvedPoint>> plan_rollback(RestorableGroup& group, const PairedDirection& paired, AdminRequest request);

// Commits the intent. If a rollback to the same point is in progress, it succeeds and changes nothing. A suspended
// one continues to `target`. The intent of a new rollback to `latest` has no point until the hosts have drained.
Task<Status> begin_rollback(RestorableGroup& group, const PairedDirection& paired, AdminRequest request,
                            ResolvedPoint target);
// The change that begin_rollback commits.
Status add_rollback_intent(RestorableGroup& group, const PairedDirection& paired, GroupDraft& draft,
                           const AdminRequest& request, const ResolvedPoint& target, uint64_t restore_id);

// Continues the committed rollback from whichever step it has reached. After a retryable error, call it again.
Task<Result<Json>> resume_rollback(ReplicatedGroup& group);

}  // namespace tidemark::coordinator
