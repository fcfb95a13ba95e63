// Recognizes a client that sends each request right after the previous reply. Its throughput is the inverse of the
// latency, most of which is thread wakeups, so the event loop polls for it; see journal/polling.md.
#pragma once

#include <algorithm>

#include "io/runtime.h"

namespace tidemark::nbd {

// A request is serial if it overlaps no other and follows the previous one within kPollingPeriod. Independent arrivals
// fail one of the two conditions in more than a ninth of the cases at any rate, so they do not reach the threshold.
class SerialClientDetector {
 public:
  // Returns whether the client is serial.
  bool note_request(MonotonicTime now, bool overlaps_previous) {
    const bool is_serial = !overlaps_previous && now <= last_request_time_ + kPollingPeriod;
    last_request_time_ = now;
    score_ = std::clamp(score_ + (is_serial ? 1 : -kPenalty), 0, 2 * kThreshold);
    return score_ >= kThreshold;
  }

 private:
  static constexpr int kPenalty = 8;
  static constexpr int kThreshold = 32;

  MonotonicTime last_request_time_ = MonotonicTime::min();
  int score_ = 0;
};

}  // namespace tidemark::nbd
