// Repairs the ordering record of a source etcd that was emptied or restored from a backup, from what the hosts and the
// recovery site remember of the lost one. The revisions of etcd itself prove nothing, because a restore can raise them.
#pragma once

#include "source/group_state.h"

namespace tidemark {

// Returns whether `ordering` has changed.
bool repair_ordering(pb::OrderingRecord& ordering, const pb::GroupSpec& spec, const pb::KnownOrdering& known);

// The mode is that of the highest revision which the recovery site has seen.
pb::KnownOrdering get_known_ordering(const pb::GroupSpec& spec, const pb::RecoveryReport& report);

// Any host that etcd shows as detached may have attached since, so it counts as silent until it attaches again.
void revoke_detachments(pb::OrderingRecord& ordering);

}  // namespace tidemark
