// The guards of the commands that replace the content of volumes; see control/admin/command_guard.h.
#pragma once

#include "coordinator/group/restorable_group.h"
#include "coordinator/pairing/paired_direction.h"

namespace tidemark::coordinator {

Task<Result<CommandPlan>> describe_failover_plan(RestorableGroup& group, AdminRequest request);
// Returns at once for an unplanned failover from the source site, which must work whatever that site does.
Task<Result<ClientList>> list_failover_clients(JournaledGroup& group, AdminRequest request);

// These two workflows check for clients themselves, and have no `force`: a client's cache would corrupt the restore.
Task<Result<CommandPlan>> describe_rollback_plan(RestorableGroup& group, const PairedDirection& paired,
                                                 AdminRequest request);
Task<Result<CommandPlan>> describe_failback_plan(ReplicatedGroup& group, AdminRequest request);

Task<Result<CommandPlan>> describe_copy_loss_plan(JournaledGroup& group, AdminRequest request);
Task<Result<ClientList>> list_copy_loss_clients(JournaledGroup& group, AdminRequest request);

}  // namespace tidemark::coordinator
