// A sum whose terms decay exponentially, from which recent rates are estimated.
#pragma once

#include <cmath>

#include "base/time.h"

namespace tidemark {

class DecayingSum {
 public:
  explicit DecayingSum(Duration time_constant) : time_constant_(time_constant) {}

  void add_value(MonotonicTime now, double value) {
    sum_ = get_sum(now) + value;
    update_time_ = now;
  }
  void clear() { sum_ = 0; }
  double get_sum(MonotonicTime now) const {
    return sum_ == 0 ? 0 : sum_ * std::exp(-to_seconds(now - update_time_) / to_seconds(time_constant_));
  }
  // The moving average of what is added per second.
  double get_rate(MonotonicTime now) const { return get_sum(now) / to_seconds(time_constant_); }

 private:
  Duration time_constant_;
  MonotonicTime update_time_;
  double sum_ = 0;
};

}  // namespace tidemark
