// Selects between a group's specification and a copy at the source site that it does not include. That happens when the
// recovery site is restored together with its disks, so that no catalog has the lost changes.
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

struct SpecSelection {
  pb::GroupSpec spec;
  ServiceOrigin origin = ServiceOrigin::kOwn;
};

// Whether the group has failed over since the last revision that `own` shares with `lost`.
bool has_failed_over_since_loss(const pb::GroupSpec& own, const pb::GroupSpec& lost);

// Makes no site serve a failed-over group, and ends its exports.
void fence_lost_failover(pb::GroupSpec& spec);

// Selects the specification under which the volumes were served last. It gains only what keeps the volumes whole:
// `lost` the definitions that the points of `own` need, and `own` the additions and sizes of production.
//
// A lost failover leaves the group fenced, because only the operator knows which clients may return. Of a lost
// workflow, only a rollback that is overwriting volumes remains.
SpecSelection select_spec(const pb::GroupSpec& own, const pb::GroupSpec& lost);

}  // namespace tidemark::coordinator
