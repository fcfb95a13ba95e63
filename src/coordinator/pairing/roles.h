// The transitions between a direction's active and standby roles; see role_planner.h.
#pragma once

#include "coordinator/group/replicated_group.h"
#include "coordinator/pairing/paired_direction.h"
#include "coordinator/pairing/role_planner.h"

namespace tidemark::coordinator {

// Whether the source site's report has the activation of the specification's pair epoch, or a host that serves in it.
bool is_source_reported_active(const ReplicatedGroup& group);

RoleFacts collect_role_facts(ReplicatedGroup& group, const PairedDirection& paired);

// Returns the newest offered point if it is of the specification's pair epoch, and the direction is active.
std::optional<Point> find_current_point(const GroupSnapshot& group);

// Returns kFailedPrecondition if the newest cut precedes the last switchover to this direction.
Status check_journal_is_current(const GroupSnapshot& group, const HostSet& excluded_hosts);

// Returns the last GSN of each served stream. The streams must be fenced.
Result<pb::Cut> select_heads(const GroupSnapshot& group);

// Removes a failover, switchover or restore in progress.
void remove_workflows(GroupDraft& draft);

// Makes this direction the standby of `epoch`. Unless `are_hosts_drained`, its hosts stay fenced until
// begin_host_restore, because their disks may differ from their streams.
void demote_direction(GroupDraft& draft, uint32_t epoch, bool are_hosts_drained);

// RoleStep::kRecordActivation.
void record_activation(ReplicatedGroup& group, GroupDraft& draft);

// RoleStep::kRestoreHosts. The streams must be fenced.
Status begin_host_restore(JournaledGroup& group, GroupDraft& draft);

}  // namespace tidemark::coordinator
