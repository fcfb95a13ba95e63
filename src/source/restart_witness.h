// Lets a source appliance notice that a restored etcd has lost the attachment of a stopped host. If the link was down
// and the other hosts were stopped, no other node but that host knows of it.
#pragma once

#include "source/group_state.h"

namespace tidemark {

// Keeps each host's restart_count in the data directory, and revokes the detachments of a group that has a lower one.
// Never returns.
Task<> witness_host_restarts(ApplianceContext& context);

}  // namespace tidemark
