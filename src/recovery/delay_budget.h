// Limits the share of time for which a TrimHold may delay replication.
#pragma once

#include "base/time.h"

namespace tidemark {

// Permits delays for a quarter of the time, and for at most its capacity at once. Once it is exhausted, it permits none
// until it is full again. It does no I/O.
class DelayBudget {
 public:
  explicit DelayBudget(Duration capacity) : capacity_(capacity), remaining_(capacity) {}

  // Accounts for the time since the previous call. With `requests_delay`, the time until the next call is a delay,
  // unless the budget is exhausted.
  void update_state(MonotonicTime now, bool requests_delay);
  bool is_exhausted() const { return is_exhausted_; }
  Duration get_capacity() const { return capacity_; }
  void set_capacity(Duration capacity) { capacity_ = capacity; }

 private:
  Duration capacity_;
  Duration remaining_;
  MonotonicTime update_time_;
  bool is_delaying_ = false;
  bool is_exhausted_ = false;
};

}  // namespace tidemark
