#pragma once

#include <cstdint>
#include <vector>

#include "load/options.h"

namespace tools {

// The arrival times of one worker's share of an open-loop run, in nanoseconds since its start. Times are rounded up
// to a multiple of the batch interval, so that the arrivals of one interval share a wake-up.
class ArrivalSchedule {
 public:
  static constexpr int64_t kNever = INT64_MAX / 2;

  ArrivalSchedule(const LoadOptions& options, double share);

  // kNever after the last phase.
  int64_t get_next_arrival_ns() const;

  // Moves the next arrival by `operation_count` mean interarrival times, across phases if necessary.
  void advance_by(double operation_count);

 private:
  const std::vector<Phase>& phases_;
  double share_;
  int64_t batch_interval_ns_;
  size_t phase_index_ = 0;
  double phase_begin_seconds_ = 0;
  double seconds_into_phase_ = 0;
};

}  // namespace tools
