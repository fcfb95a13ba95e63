// The inputs of the coordinator's decisions that need no I/O.
#pragma once

#include "coordinator/points/offered_points.h"

namespace tidemark::coordinator {

// It is valid until the caller suspends, or first edits one of these values in the draft from which it was made.
struct GroupSnapshot {
  const pb::GroupSpec& spec;
  const pb::CoordinatorState& state;
  const pb::Retention& retention;
  const OfferedPoints& points;
};

}  // namespace tidemark::coordinator
