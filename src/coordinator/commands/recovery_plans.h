// The guards of the commands that replace the content of volumes; see control/admin/command_guard.h.
#pragma once

#include "coordinator/group_context.h"

namespace tidemark::coordinator {

Task<Result<CommandPlan>> describe_failover_plan(GroupContext& group, AdminRequest request);
// Returns at once for an unplanned failover from the source site, which must work whatever that site does.
Task<Result<ClientList>> list_failover_clients(GroupContext& group, AdminRequest request);

// These two workflows check for clients themselves, and have no `force`: a client's cache would corrupt the restore.
Task<Result<CommandPlan>> describe_rollback_plan(GroupContext& group, AdminRequest request);
Task<Result<CommandPlan>> describe_failback_plan(GroupContext& group, AdminRequest request);

Task<Result<CommandPlan>> describe_copy_loss_plan(GroupContext& group, AdminRequest request);
Task<Result<ClientList>> list_copy_loss_clients(GroupContext& group, AdminRequest request);

}  // namespace tidemark::coordinator
