// Combines a group's specification with one that its etcd has lost. Both may have changed since their common revision.
#pragma once

#include "protocol/group.pb.h"

namespace tidemark::coordinator {

// Which specification says who serves the volumes, and which workflow is in progress.
enum class ServiceOrigin : uint8_t {
  kOwn,
  // The group has failed over since the loss, in a generation that does not fence the lost one. It needs another.
  kOwnInLostGeneration,
  // The lost one has the same generation and serving site, but another restore or write stop.
  kLostWorkflow,
  kLost,
};

struct SpecMerge {
  pb::GroupSpec spec;
  ServiceOrigin origin = ServiceOrigin::kOwn;
};

// Whether the group has failed over since the last revision that `own` shares with `lost`.
bool has_failed_over_since_loss(const pb::GroupSpec& own, const pb::GroupSpec& lost);

// The result has the additions, removals and sizes of both, the placement of `own`, and each setting that `own` has
// changed since. A lost failover leaves it fenced, because only the operator knows which clients may return. Of a lost
// workflow, it keeps only a rollback that is overwriting volumes.
SpecMerge merge_specs(const pb::GroupSpec& own, const pb::GroupSpec& lost);

}  // namespace tidemark::coordinator
