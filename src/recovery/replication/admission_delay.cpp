#include "recovery/replication/admission_delay.h"

#include <algorithm>

namespace tidemark {
namespace {

constexpr Duration kMaximumAdmissionDelay = 160s;
constexpr Duration kAdmissionDelayLifetime = 5min;
// Pings over a saturated link fail for a shorter time.
constexpr Duration kMinimumOutageDuration = 3s;

}  // namespace

void AdmissionDelay::record_slow_copy(MonotonicTime now) {
  // The streams of one appliance fail together, and none can have returned within the delay.
  if (now - failure_time_ >= delay_) {
    delay_ = std::clamp(2 * get_delay(now), kMinimumDelay, kMaximumAdmissionDelay);
  }
  failure_time_ = now;
  expiry_time_ = now + kAdmissionDelayLifetime;
}

void AdmissionDelay::record_downtime(MonotonicTime now, Duration downtime) {
  if (delay_ == kMinimumDelay && downtime > kMinimumOutageDuration &&
      now - downtime - failure_time_ < kMinimumOutageDuration) {
    expiry_time_ = now;
  }
}

Duration AdmissionDelay::get_delay(MonotonicTime now) const { return now < expiry_time_ ? delay_ : Duration(); }

}  // namespace tidemark
