// The conditions under which a source coordinator moves to balance the site; see control/peers/leader_balancer.h.
#pragma once

#include "source/group_state.h"

namespace tidemark {

// Whether the recovery site and every host report, and no mode change, write stop or takeover is in progress. A stopped
// host could not probe the successor.
bool is_source_group_steady(const SourceGroupState& state);

// Returns kFailedPrecondition if a host reaches the appliance at `address` much more slowly than this one, or not at
// all.
Task<Status> check_hosts_reach_appliance(const SourceGroupState& state, std::string address);

}  // namespace tidemark
