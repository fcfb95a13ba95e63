// The recovery site owns a group's specification. The source site and each recovery appliance keep a copy, so they
// still have the changes that the recovery site's etcd loses when it is restored.
#pragma once

#include "coordinator/group_context.h"
#include "coordinator/spec_merge.h"

namespace tidemark::coordinator {

// Whether the source site or an appliance has reported a specification that etcd does not include.
bool has_lost_spec_changes(const GroupContext& group);

// Returns one such specification, or nullopt if there is none.
Task<Result<std::optional<pb::GroupSpec>>> fetch_lost_spec(GroupContext& group);

// Whether a running failover can, and therefore should, finish before `lost` is merged.
bool should_await_failover(const GroupContext& group, const pb::GroupSpec& lost);

// Merges `lost` into the draft, and makes the group's state and pins agree. Unless the result is ServiceOrigin::kOwn,
// it has ended the workflow that was in progress. Returns nullopt if the draft already includes `lost`.
std::optional<ServiceOrigin> apply_lost_spec(GroupContext& group, GroupDraft& draft, const pb::GroupSpec& lost);

void record_spec_recovery(const GroupContext& group, const pb::GroupSpec& lost, ServiceOrigin origin);

}  // namespace tidemark::coordinator
