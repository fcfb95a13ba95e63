// Decides which direction's history has the point of a WHEN. The result does not depend on which direction is active:
// the highest point wins, and the resolution fails if a direction that gave no point can have a higher one.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "protocol/gsn.h"

namespace tidemark {

struct DirectionPoint {
  Gsn gsn;
  bool is_rounded_down = false;  // A time in thinned history.
};

// One direction's journal or archive.
struct DirectionHistory {
  std::function<Task<Result<DirectionPoint>>(std::string when)> resolve_point;
  // Also returns the point of a bookmark that is pending, failed or trimmed. kNotFound if there is none.
  std::function<Task<Result<Gsn>>(std::string name)> find_bookmark_gsn;
  bool is_reachable = true;  // If false, it is not asked to confirm an exact time.
};

// Returns the index of the history whose first answer to `when` applies. They are asked in order. None has a point
// after `newest_pair_epoch`, so an answer in that epoch needs no further query.
Task<Result<size_t>> select_direction_history(std::vector<DirectionHistory> histories, std::string when,
                                              uint32_t newest_pair_epoch);

// Returns the error for a WHEN that neither direction resolves, which names the nearest points of the whole history.
Error merge_resolution_errors(const Error& active_error, const Error& passive_error);

inline constexpr const char* kSwitchoverGapReason = "switchover";

}  // namespace tidemark
