// `standby add` and `standby remove`, which run in the active direction.
#pragma once

#include "coordinator/group/journaled_group.h"
#include "coordinator/pairing/paired_direction.h"

namespace tidemark::coordinator {

Task<Result<Json>> add_standby_hosts(JournaledGroup& group, PairedDirection& paired, AdminRequest request);

Task<Result<CommandPlan>> describe_standby_removal_plan(StoredGroup& group, AdminRequest request);
Task<Result<Json>> remove_standby_hosts(StoredGroup& group, AdminRequest request);

// Deletes the standby direction of `active`, or only checks that it can. Returns whether it existed.
Task<Result<bool>> delete_standby_direction(ApplianceContext& appliance, const pb::GroupSpec& active, bool is_forced,
                                            bool is_dry_run = false);

}  // namespace tidemark::coordinator
