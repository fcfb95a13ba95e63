// An appliance that has been down since a snapshot of etcd cannot tell from its own disk that the snapshot is old, and
// would serve its outdated copies. So it asks the others before it first accepts etcd.
#pragma once

#include "control/appliance_context.h"
#include "control/catalog/record_reader.h"
#include "protocol/catalog.pb.h"
#include "recovery/catalog/peer_check.pb.h"

namespace tidemark {

// Fails if an appliance of `records` or of `site` reports an outdated group. One that is silent for a second is
// ignored, because a restart must not depend on it.
Task<Status> check_store_with_peers(ApplianceContext& context, RecordReader records, pb::StoredSite site);

}  // namespace tidemark
