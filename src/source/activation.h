// Commits the activation of a standby direction in its ordering record; see docs/internals/switchover.md.
#pragma once

#include "source/group_state.h"

namespace tidemark {

// Commits the activation that the other direction has granted, unless it is stored or of another pair epoch.
Task<Status> commit_activation(SourceGroupState& state, pb::Activation activation);

// Commits an activation without a cut if a host is active in `host_active_epoch`, and a restored etcd lacks that.
Task<Status> restore_lost_activation(SourceGroupState& state, std::optional<uint32_t> host_active_epoch);

}  // namespace tidemark
