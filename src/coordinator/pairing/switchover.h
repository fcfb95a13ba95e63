// The `switchover` command: it validates the request and commits an intent, which switchover_steps.h executes.
#pragma once

#include "coordinator/group/replicated_group.h"
#include "coordinator/pairing/paired_direction.h"

namespace tidemark::coordinator {

// The refusals that do not depend on the standby hosts.
Status check_no_workflow_prevents_switchover(const pb::GroupSpec& spec);

// Returns why a switchover would be refused or cancelled now, apart from check_no_workflow_prevents_switchover and
// connected clients.
std::vector<std::string> list_switchover_problems(ReplicatedGroup& group, const PairedDirection& paired);

Task<Result<CommandPlan>> describe_switchover_plan(ReplicatedGroup& group, const PairedDirection& paired,
                                                   AdminRequest request);

// Returns the result if the other direction's hosts serve the group already. Otherwise it waits briefly until the
// standby hosts are ready, and returns nullopt if the switchover can begin or continue.
Task<Result<std::optional<Json>>> prepare_switchover(ReplicatedGroup& group, const PairedDirection& paired,
                                                     AdminRequest request);

// Commits the intent, or joins the switchover in progress.
Task<Status> begin_switchover(ReplicatedGroup& group, PairedDirection& paired, AdminRequest request);

}  // namespace tidemark::coordinator
