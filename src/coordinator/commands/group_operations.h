// The admin operations that create, change and delete a group.
#pragma once

#include "coordinator/group/replicated_group.h"

namespace tidemark::coordinator {

// These two need no coordinator. A deletion removes the leader record, which fences the group's coordinator.
Task<Result<Json>> create_group(ApplianceContext& appliance, AdminRequest request);
// Does the checks of group.create and volume.add that also work while another group has the volumes.
Task<Result<Json>> prepare_group(ApplianceContext& appliance, AdminRequest request);
Task<Result<Json>> delete_group(ApplianceContext& appliance, AdminRequest request);

Task<Result<Json>> show_group_definition(JournaledGroup& group, AdminRequest request);
Task<Result<Json>> commit_barrier(StoredGroup& group, AdminRequest request);
Task<Result<Json>> update_group(JournaledGroup& group, AdminRequest request);
Task<Result<Json>> pause_group(ReplicatedGroup& group, AdminRequest request);
Task<Result<Json>> resume_group(ReplicatedGroup& group, AdminRequest request);

// Returns kFailedPrecondition if the deletion needs `force`, because it would discard data that production lacks.
Status check_group_can_be_deleted(const ControlMirror& mirror, const pb::GroupSpec& spec);

// Adds placed streams to a specification, and updates the last volume identifier. It may run more than once.
using StreamBuilder = std::function<Status(pb::GroupSpec&, uint32_t& last_volume_id)>;

// These two wait for etcd without limit.
Task<Status> commit_new_group(ApplianceContext& appliance, const AdminRequest& request, pb::GroupSpec empty_spec,
                              StreamBuilder build_streams);
Task<Status> commit_deletion(ApplianceContext& appliance, const AdminRequest& request);

}  // namespace tidemark::coordinator
