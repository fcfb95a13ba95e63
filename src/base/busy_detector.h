// Decides whether a flow of operations is fast enough to be worth a thread of its own.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace tidemark {

inline constexpr Duration kBusyPeriod = 20ms;

// Per kBusyPeriod.
struct BusyThreshold {
  uint64_t operation_count = 0;
  uint64_t total_bytes = 0;
};

// A flow becomes busy when it reaches both thresholds within a period, and stays busy until a period has less than half
// of either. Not thread-safe.
class BusyDetector {
 public:
  explicit BusyDetector(BusyThreshold threshold) : threshold_(threshold) {}

  void note_operation(uint64_t byte_count) {
    ++operation_count_;
    total_bytes_ += byte_count;
  }

  bool is_busy(MonotonicTime now) {
    if (now >= period_end_time_) {
      is_busy_ = is_busy_ && has_reached_share(2) && now < period_end_time_ + kBusyPeriod;
      period_end_time_ = now + kBusyPeriod;
      operation_count_ = total_bytes_ = 0;
    }
    is_busy_ = is_busy_ || has_reached_share(1);
    return is_busy_;
  }

  void reset() { *this = BusyDetector(threshold_); }

 private:
  bool has_reached_share(uint64_t divisor) const {
    return operation_count_ * divisor >= threshold_.operation_count && total_bytes_ * divisor >= threshold_.total_bytes;
  }

  BusyThreshold threshold_;
  MonotonicTime period_end_time_ = MonotonicTime::min();
  uint64_t operation_count_ = 0;
  uint64_t total_bytes_ = 0;
  bool is_busy_ = false;
};

}  // namespace tidemark
