// The pacing of the intervals that add to a group's lag.
#pragma once

#include <algorithm>

#include "control/pacing.h"
#include "protocol/point_age.h"

namespace tidemark {

// Keeps `interval` below a fifth of lag_limit. A change of direction has timeouts of a second, and allows no pacing.
inline int get_group_pacing_factor(const ApplianceContext& context, const pb::GroupSpec& spec, Duration interval) {
  if (spec.has_pairing()) return 1;
  const int64_t maximum_factor = Duration(spec.settings().lag_limit_us()) / 5 / interval;
  return static_cast<int>(std::clamp<int64_t>(maximum_factor, 1, get_pacing_factor(context)));
}

// Returns the interval of the watermarks of an idle group that is failed over.
inline Duration get_failed_over_idle_interval(const ApplianceContext& context, const pb::GroupSpec& spec) {
  return kMinimumIdleInterval * get_group_pacing_factor(context, spec, kMinimumIdleInterval);
}

}  // namespace tidemark
