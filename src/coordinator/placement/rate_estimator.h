// Estimates the write rate for which a stream's copies are placed. It does no I/O.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "base/time.h"

namespace tidemark::coordinator {

// The estimate is the recent peak of a moving average. A burst that is shorter than a move therefore moves nothing, and
// neither does a quiet period.
class RateEstimator {
 public:
  // `initial_bytes_per_second` is the estimate of a previous coordinator, or 0.
  explicit RateEstimator(uint64_t initial_bytes_per_second) : peak_(static_cast<double>(initial_bytes_per_second)) {}

  // `total_bytes` is the stream's counter at `time`. `move_duration` is about how long moving a copy would take.
  void add_sample(uint64_t total_bytes, MonotonicTime time, Duration move_duration);
  uint64_t get_bytes_per_second() const { return static_cast<uint64_t>(peak_); }
  // The part of the estimate above the lowest rate of the last 20 s, or duration of a move if that is longer.
  uint64_t get_burst_bytes_per_second() const;

 private:
  struct Sample {
    uint64_t total_bytes = 0;
    MonotonicTime time;
  };

  std::optional<Sample> last_sample_;
  double average_ = 0;
  double peak_;
  // The rates between two samples in that window which no later one undercuts, with their end times.
  std::deque<std::pair<MonotonicTime, double>> lowest_rates_;
};

}  // namespace tidemark::coordinator
