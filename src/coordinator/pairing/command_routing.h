// Decides which admin operations a direction may run. Clients choose the active one, but that can change meanwhile.
#pragma once

#include "coordinator/group/replicated_group.h"
#include "coordinator/pairing/paired_direction.h"

namespace tidemark::coordinator {

// Returns kFailedPrecondition if the direction's role, or a conflict between the sites, forbids `request`.
Status check_direction_may_run(ReplicatedGroup& group, const PairedDirection& paired, const AdminRequest& request);

// Whether `request` continues a workflow of the other direction.
bool belongs_to_paired_direction(const StoredGroup& group, const PairedDirection& paired, const AdminRequest& request);

Task<Result<Json>> forward_to_paired_direction(StoredGroup& group, AdminRequest request);
// `request` must be a dry run.
Task<Result<CommandPlan>> fetch_paired_plan(StoredGroup& group, AdminRequest request);

// Returns kFailedPrecondition, naming `operation`, if `spec` is that of a standby direction.
Status check_direction_is_active(const pb::GroupSpec& spec, std::string_view operation);

}  // namespace tidemark::coordinator
