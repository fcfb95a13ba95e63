// Keeps each stream's copies on suitable appliances. It changes StreamSpec.appliances; the copies move themselves.
#pragma once

#include "coordinator/group_context.h"
#include "coordinator/placement/load_model.h"
#include "coordinator/placement/placement.h"

namespace tidemark::coordinator {

// Returns a placement on the appliances that are up and not draining, with every group's copies counted. `spec` stands
// for the stored specification of its group.
Placement create_placement(const ApplianceContext& appliance, const pb::GroupSpec& spec);

// Returns the model of the same appliances, with the stored specification and load of every group.
LoadModel create_load_model(const ApplianceContext& appliance);

// Returns the fields that show how many copies each stream has, and a warning if that is fewer than configured.
Json describe_copy_count(const ApplianceContext& appliance, const pb::GroupSpec& spec);

// Replaces the copies on appliances that are drained, removed or down for long, and follows `journal_copies`.
Task<Status> repair_placement(GroupContext& group);

Task<Result<Json>> declare_copies_lost(GroupContext& group, AdminRequest request);

}  // namespace tidemark::coordinator
