// Aligned timers for periodic work.
#pragma once

#include "io/execution/runtime.h"

namespace tidemark {

// Returns the time until the next multiple of `interval` on the monotonic clock, which is at most `interval`. Polls
// that wait this long share one wakeup of the thread, and a wakeup costs far more than a poll.
inline Duration get_time_until_tick(Runtime& runtime, Duration interval) {
  if (interval <= 0us) return 0us;
  return interval - runtime.get_monotonic_time().time_since_epoch() % interval;
}

inline Task<> sleep_until_tick(Runtime& runtime, Duration interval) {
  return sleep_for(runtime, get_time_until_tick(runtime, interval));
}

}  // namespace tidemark
