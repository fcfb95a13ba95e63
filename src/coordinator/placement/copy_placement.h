// Keeps each stream's copies on suitable appliances. It changes StreamSpec.appliances; the copies move themselves.
#pragma once

#include "coordinator/group/journaled_group.h"
#include "coordinator/placement/load_model.h"
#include "coordinator/placement/placement.h"

namespace tidemark::coordinator {

// Returns zeros while the capacity of `name` is unknown.
pb::DiskCapacity get_disk_capacity(const ApplianceContext& appliance, const std::string& name);

// Waits briefly until the appliances that have just started have reported their capacity.
Task<> wait_for_disk_capacities(ApplianceContext& appliance);

// Returns a placement on the appliances that are fit and not draining, with every group's copies counted, or an error
// if there is none. `spec` stands for the stored specification of its group.
Result<Placement> create_placement(const ApplianceContext& appliance, const pb::GroupSpec& spec);

// Returns the model of the same appliances, with the stored specification and load of every group.
LoadModel create_load_model(const ApplianceContext& appliance);

// For 30 minutes, no copy moves to `appliance`, and its primaries stay below `bytes_per_second`.
pb::GroupLoad::Limit& limit_appliance(const GroupStore& store, pb::GroupLoad& load, const std::string& appliance,
                                      double bytes_per_second);

// Returns the fields that show how many copies each stream has, and a warning if that is fewer than configured.
Json describe_copy_count(const ApplianceContext& appliance, const pb::GroupSpec& spec);

// Returns why a copy of the group is not replaced or added although appliances are available, or nullopt.
std::optional<std::string> find_replacement_problem(const JournaledGroup& group);

// Replaces the copies on appliances that are drained, removed or down for long, and follows `journal_copies`.
Task<Status> repair_placement(JournaledGroup& group);

// Fails if no stream waits for the appliance `name`.
Result<std::vector<StreamId>> list_streams_awaiting(JournaledGroup& group, const std::string& name);
Task<Result<Json>> declare_copies_lost(JournaledGroup& group, AdminRequest request);

}  // namespace tidemark::coordinator
