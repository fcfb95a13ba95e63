// The admin operations that create, change and delete a group.
#pragma once

#include "coordinator/group_context.h"

namespace tidemark::coordinator {

// These two need no coordinator. A deletion removes the leader record, which fences the group's coordinator.
Task<Result<Json>> create_group(ApplianceContext& appliance, AdminRequest request);
Task<Result<Json>> delete_group(ApplianceContext& appliance, AdminRequest request);

Task<Result<Json>> update_group(GroupContext& group, AdminRequest request);
Task<Result<Json>> pause_group(GroupContext& group, AdminRequest request);
Task<Result<Json>> resume_group(GroupContext& group, AdminRequest request);

}  // namespace tidemark::coordinator
