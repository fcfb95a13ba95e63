#include "coordinator/pairing/queueing_detector.h"

#include <algorithm>

namespace tidemark::coordinator {
namespace {

constexpr Duration kMinimumAgePeriod = 10min;
constexpr Duration kMaximumQueueingDelay = 250ms;
constexpr Duration kQueueingHoldTime = 1s;

}  // namespace

void QueueingDetector::record_sample(MonotonicTime now, Duration label_age, Duration lag) {
  if (now >= period_end_time_) {
    minimum_ages_ = {label_age, minimum_ages_[0]};
    period_end_time_ = now + kMinimumAgePeriod;
  }
  minimum_ages_[0] = std::min(minimum_ages_[0], label_age);
  if (std::min(label_age - std::ranges::min(minimum_ages_), lag) > kMaximumQueueingDelay)
    queueing_end_time_ = now + kQueueingHoldTime;
}

}  // namespace tidemark::coordinator
