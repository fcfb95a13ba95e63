// The guards of the commands that delete points or images; see control/admin/command_guard.h.
#pragma once

#include "coordinator/group/replicated_group.h"
#include "coordinator/pairing/paired_direction.h"

namespace tidemark::coordinator {

Task<Result<CommandPlan>> describe_group_update_plan(JournaledGroup& group, const PairedDirection& paired,
                                                     AdminRequest request);
Task<Result<CommandPlan>> describe_bookmark_deletion_plan(StoredGroup& group, AdminRequest request);
Task<Result<CommandPlan>> describe_salvage_deletion_plan(StoredGroup& group, AdminRequest request);
Task<Result<CommandPlan>> describe_volume_removal_plan(ReplicatedGroup& group, AdminRequest request);

Task<Result<CommandPlan>> describe_group_deletion_plan(StoredGroup& group, AdminRequest request);
Task<Result<ClientList>> list_group_deletion_clients(StoredGroup& group, AdminRequest request);

// These two run on any appliance.
Task<Result<CommandPlan>> describe_image_closing_plan(ApplianceContext& appliance, AdminRequest request);
Task<Result<ClientList>> list_image_clients(ApplianceContext& appliance, AdminRequest request);

}  // namespace tidemark::coordinator
