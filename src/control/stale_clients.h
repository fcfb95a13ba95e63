// The records of a failover's clients are lost with that failover, so each of its exports may have a stale client.
#pragma once

#include <string>
#include <vector>

#include "control/unversioned_clients.pb.h"
#include "protocol/group.pb.h"

namespace tidemark {

// Returns the names under which a failover serves the group's volumes.
std::vector<std::string> list_failover_export_names(const pb::GroupSpec& spec);

// The export then refuses writes without a restore generation, until the operator confirms that the client has stopped.
void add_unknown_stale_client(pb::UnversionedClients& clients);

}  // namespace tidemark
