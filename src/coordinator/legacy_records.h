// Converts the etcd values of a group that versions 0.2.0 to 0.5.0 have written. No other code knows their forms.
#pragma once

#include "control/site.pb.h"
#include "coordinator/coordinator.pb.h"
#include "protocol/group.pb.h"

namespace tidemark::coordinator {

bool has_legacy_records(const pb::CoordinatorState& state, const pb::Retention& retention);
// Both results must be stored in one transaction. Current values stay unchanged.
void convert_legacy_records(const pb::GroupSpec& spec, pb::CoordinatorState& state, pb::Retention& retention);

}  // namespace tidemark::coordinator
