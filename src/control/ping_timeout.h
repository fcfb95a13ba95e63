// Adapts the failure detector's timeout to the pauses that a peer has recently had. It does no I/O.
#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"

namespace tidemark {

// The timeout of one ping is the longest recent pause, within fixed bounds.
class PingTimeout {
 public:
  static constexpr Duration kMinimumTimeout = 500ms;
  static constexpr Duration kMaximumTimeout = 1s;
  static constexpr Duration kPauseLifetime = 30min;

  Duration get_timeout(MonotonicTime now) const { return now < expiry_time_ ? timeout_ : kMinimumTimeout; }

  void record_ping(MonotonicTime start_time, MonotonicTime end_time, bool has_reply) {
    if (!silence_start_time_) silence_start_time_ = start_time;
    if (!has_reply) return;
    const Duration pause = end_time - *silence_start_time_;
    silence_start_time_.reset();
    // No timeout would have covered a longer pause, which was an outage.
    if (pause > 2 * kMaximumTimeout || pause < get_timeout(end_time)) return;
    timeout_ = std::min(pause, kMaximumTimeout);
    expiry_time_ = end_time + kPauseLifetime;
  }

 private:
  Duration timeout_ = kMinimumTimeout;
  MonotonicTime expiry_time_;
  std::optional<MonotonicTime> silence_start_time_;
};

}  // namespace tidemark
