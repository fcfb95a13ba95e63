// Keeps a slow appliance from entering and leaving the in-sync sets repeatedly. It does no I/O.
#pragma once

#include "base/time.h"

namespace tidemark {

// How long an appliance that was slow must keep up with a stream before it enters the in-sync set again.
class AdmissionDelay {
 public:
  static constexpr Duration kMinimumDelay = 10s;

  void record_slow_copy(MonotonicTime now);
  // Forgets a first verdict that was only the start of an outage, which has lasted for `downtime`.
  void record_downtime(MonotonicTime now, Duration downtime);
  Duration get_delay(MonotonicTime now) const;

 private:
  Duration delay_{};
  MonotonicTime failure_time_;
  MonotonicTime expiry_time_;
};

}  // namespace tidemark
