// How often an archive's periodic work runs, for a group whose every write is kept for `retention`.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace tidemark::archive {

// Of the points that outlast `retention`.
inline constexpr Duration kLongTermPointInterval = 1h;

// The log expires from one snapshot to the next.
inline Duration get_snapshot_interval(Duration retention) {
  return std::clamp<Duration>(retention / 2, 1s, kLongTermPointInterval);
}

// Garbage stays for at least this long, for the readers that still use it.
inline Duration get_deletion_interval(Duration retention) { return std::clamp<Duration>(retention / 4, 5s, 6h); }

}  // namespace tidemark::archive
