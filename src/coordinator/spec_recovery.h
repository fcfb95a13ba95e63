// The recovery site owns a group's specification, and the source site has a copy. After a restore of the whole recovery
// site, only that copy has the later changes. Production follows it, so the coordinator recovers it without a command.
#pragma once

#include "coordinator/group/restorable_group.h"
#include "coordinator/spec_selection.h"

namespace tidemark::coordinator {

// Whether the source site has reported a specification that etcd does not include.
bool has_lost_spec_changes(const ReplicatedGroup& group);

// Returns that specification, or nullopt if there is none.
Task<Result<std::optional<pb::GroupSpec>>> fetch_lost_spec(ReplicatedGroup& group);

// Whether a running failover can, and therefore should, finish before `lost` is applied.
bool should_await_failover(const GroupStore& store, const pb::GroupSpec& lost);

// Call it before apply_lost_spec. If `lost` has a lost failover, also one that has failed back, the exports then refuse
// writes of clients without a restore generation, until the operator confirms that the earlier ones have stopped.
Task<Status> record_clients_of_lost_failover(StoredGroup& group, pb::GroupSpec lost);

// Applies select_spec to the draft, and makes the group's state and pins agree. Unless the result is
// ServiceOrigin::kOwn, it has ended the workflow that was in progress. Returns nullopt if the draft already includes
// `lost`.
std::optional<ServiceOrigin> apply_lost_spec(JournaledGroup& group, GroupDraft& draft, const pb::GroupSpec& lost);

// Stops serving the failed-over volumes, whose journals lack archived writes, unless a workflow is in progress or the
// group has failed over since `archived`, the archive's copy of its specification, or may have written that copy after
// its restore.
Task<Status> fence_restored_exports(RestorableGroup& group, pb::GroupSpec archived);

void record_spec_recovery(const StoredGroup& group, const pb::GroupSpec& lost, ServiceOrigin origin);

// After a restore of both sites, only the hosts know of the later changes. This gives the specification their revision,
// generation and volume sizes, so that they accept it again, unless they may have finished its workflow. If a lost
// failover has fenced them, no site serves the group afterwards.
Task<Status> adopt_host_changes(ReplicatedGroup& group);

}  // namespace tidemark::coordinator
