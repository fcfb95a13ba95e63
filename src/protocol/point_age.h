// The age that the latest point of an idle group can have although every stream is healthy.
#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"
#include "protocol/group.pb.h"

namespace tidemark {

inline constexpr Duration kMinimumIdleInterval = 500ms;

// Returns by how much the idle interval in `report` exceeds the minimum; see sequencer/watermark_pacing.h.
inline Duration get_idle_point_delay(const std::optional<pb::SourceReport>& report) {
  if (!report) return 0us;
  return std::max(Duration(report->idle_watermark_interval_us()) - kMinimumIdleInterval, 0us);
}

}  // namespace tidemark
