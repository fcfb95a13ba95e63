// After a restore of both sites, only the hosts know of the switchovers since the backup. Each direction takes its pair
// epoch and role from its own hosts; see "A restore that loses a switchover" in docs/internals/switchover.md.
#pragma once

#include "coordinator/group/replicated_group.h"
#include "coordinator/pairing/paired_direction.h"
#include "coordinator/pairing/role_planner.h"

namespace tidemark::coordinator {

// For a failover at `latest`. Fails if the standby hosts at this site serve the group, or if they may have done so
// since a backup: no production host has continued its stream since `site recover`, and some standby host has not
// reported.
Status check_no_switchover_is_lost(JournaledGroup& group, const PairedDirection& paired);
// The same, after a short wait for the standby hosts, which reconnect after `site recover`.
Task<Status> wait_for_standby_host_roles(JournaledGroup& group, const PairedDirection& paired);

// Sets RoleFacts::host_active_epoch and RoleFacts::are_hosts_ahead.
void add_host_role_facts(const ReplicatedGroup& group, RoleFacts& facts);

// RoleStep::kAdoptActiveHosts. Hosts that a lost failover has fenced stay fenced.
Task<Status> adopt_active_hosts(ReplicatedGroup& group);

// RoleStep::kAdoptStandbyHosts.
void adopt_standby_hosts(const ReplicatedGroup& group, GroupDraft& draft);

}  // namespace tidemark::coordinator
