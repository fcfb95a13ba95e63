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

// The timeout that the latency of the whole site requires: twice the slowest recent ping of any peer. Replacing an
// appliance that is only overloaded moves all its groups, which overloads the others.
class OverloadTimeout {
 public:
  static constexpr Duration kMaximumTimeout = 4s;
  static constexpr Duration kLatencyLifetime = 30s;

  Duration get_timeout(MonotonicTime now) const { return now < expiry_time_ ? timeout_ : 0us; }

  void record_reply(MonotonicTime start_time, MonotonicTime end_time) {
    const Duration timeout = std::min<Duration>(2 * (end_time - start_time), kMaximumTimeout);
    if (2 * timeout < get_timeout(end_time)) return;
    timeout_ = std::max(timeout, get_timeout(end_time));
    expiry_time_ = end_time + kLatencyLifetime;
  }

 private:
  Duration timeout_{};
  MonotonicTime expiry_time_;
};

}  // namespace tidemark
