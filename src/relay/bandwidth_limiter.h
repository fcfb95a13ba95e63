// A token bucket for one direction of one group's traffic. Use it on the runtime's thread only.
#pragma once

#include <functional>

#include "io/execution/runtime.h"

namespace tidemark {

enum class TrafficClass : uint8_t { kForeground, kBackground };

// A transfer of any size is admitted once the earlier ones are paid for, in the order of arrival within its class.
// Foreground transfers do not wait for background ones, which get the remaining bandwidth, but at least a tenth. A new
// limit also applies to the transfers that are waiting, and a cancelled one consumes no bandwidth.
class BandwidthLimiter {
 public:
  // `get_bytes_per_second` returns the current limit, or 0 for none.
  BandwidthLimiter(Runtime& runtime, std::function<uint64_t()> get_bytes_per_second);

  Task<> wait_for_admission(uint64_t bytes, TrafficClass traffic_class = TrafficClass::kForeground);
  // Charges `bytes` without waiting. A negative value returns reserved bytes that were not used.
  void add_usage(int64_t bytes, TrafficClass traffic_class);

 private:
  Task<> wait_for_foreground_admission(int64_t bytes);
  Task<> wait_for_background_admission(int64_t bytes);
  void update_debts();
  // Returns early if a debt falls, and in time to notice a new limit.
  Task<> wait_for_repayment(double debt_bytes);

  Runtime& runtime_;
  std::function<uint64_t()> get_bytes_per_second_;
  // The admitted bytes that the limit had not yet covered at `update_time_`. A negative debt permits a burst.
  double total_debt_bytes_ = 0;
  double foreground_debt_bytes_ = 0;
  double bytes_per_second_ = 0;
  MonotonicTime update_time_;
  Semaphore foreground_mutex_;
  Semaphore background_mutex_;
  Signal debt_reduced_;
};

}  // namespace tidemark
