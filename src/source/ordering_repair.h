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

// Sets `mode` under a new revision, whose sync sessions continue no earlier ones. `awaits_sessions` is for MODE_SYNC;
// see pb::Assignment.
void restart_mode(pb::OrderingRecord& ordering, pb::Mode mode, bool awaits_sessions);

}  // namespace tidemark
