// Detects that both sites have accepted writes, and executes the operator's choice; see source/takeover.h.
#pragma once

#include "coordinator/group/replicated_group.h"
#include "coordinator/workflows/workflow_runner.h"

namespace tidemark::coordinator {

// Sets pb::PairState::has_late_writes from the hosts' reports. It compares ages, which are monotonic unless a restart
// has lost them. A write that it misses is still saved in a salvage image.
void record_late_writes(const ReplicatedGroup& group, const PairedDirection& paired, GroupDraft& draft);

// Lets the hosts serve their disks in a new generation. The failed-over volumes end, and a bookmark holds their
// content. `amend_draft` adds to the last transaction.
Task<Status> resume_production(ReplicatedGroup& group, std::function<void(GroupDraft&)> amend_draft);

// Keeps the hosts' writes, through resume_production.
Task<ReplyResult<pb::AcceptTakeover>> accept_takeover(ReplicatedGroup& group, WorkflowRunner& workflows,
                                                      uint64_t takeover_id);

// Keeps this site's writes, and fences the hosts again. A failback then saves theirs.
Task<ReplyResult<pb::RejectRemoteWrites>> reject_remote_writes(ReplicatedGroup& group, const PairedDirection& paired,
                                                               WorkflowRunner& workflows);

// RoleStep::kDemote, after the operator has kept the other direction's writes. A bookmark holds this one's newest
// point, and a failback then saves what its hosts have beyond that.
void demote_superseded_direction(JournaledGroup& group, const PairedDirection& paired, GroupDraft& draft);

// `group takeover` for the site of this coordinator.
Task<Result<CommandPlan>> describe_takeover_plan(ReplicatedGroup& group, const PairedDirection& paired,
                                                 AdminRequest request);
Task<Result<Json>> take_over_group(ReplicatedGroup& group, const PairedDirection& paired, WorkflowRunner& workflows,
                                   AdminRequest request);

// Whether either direction has a conflict.
bool is_in_site_conflict(ReplicatedGroup& group, const PairedDirection& paired);
std::string describe_site_conflict(const std::string& group);

}  // namespace tidemark::coordinator
