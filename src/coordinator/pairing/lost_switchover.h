// After a restore of both sites, only the hosts know of the switchovers since the backup. Each direction takes its pair
// epoch and role from its own hosts; see "A restore that loses a switchover" in docs/internals/switchover.md.
#pragma once

#include "coordinator/group/replicated_group.h"
#include "coordinator/pairing/role_planner.h"

namespace tidemark::coordinator {

// Sets RoleFacts::host_active_epoch and RoleFacts::are_hosts_ahead.
void add_host_role_facts(const ReplicatedGroup& group, RoleFacts& facts);

// RoleStep::kAdoptActiveHosts. Hosts that a lost failover has fenced stay fenced.
Task<Status> adopt_active_hosts(ReplicatedGroup& group);

// RoleStep::kAdoptStandbyHosts.
void adopt_standby_hosts(const ReplicatedGroup& group, GroupDraft& draft);

}  // namespace tidemark::coordinator
