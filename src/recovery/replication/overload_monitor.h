// Tells an overloaded site from a site with a slow appliance. Removing copies relieves only the latter.
#pragma once

#include "base/task_scope.h"
#include "control/peers/membership.h"

namespace tidemark {

// Reports this appliance to its peers as overloaded while it is short of CPU or counts as slow. The arguments must
// outlive it.
class OverloadMonitor {
 public:
  OverloadMonitor(Runtime& runtime, Membership& membership);

  // The primary of some stream counts this appliance as slow.
  void record_slow_verdict();
  bool has_slow_verdict() const { return runtime_.get_monotonic_time() < verdict_expiry_time_; }
  // Membership::is_site_overloaded, as of the last sample.
  bool is_site_overloaded() const { return is_site_overloaded_; }

 private:
  Task<> sample_timer_delays();

  Runtime& runtime_;
  Membership& membership_;
  MonotonicTime verdict_expiry_time_;
  bool is_site_overloaded_ = false;
  TaskScope tasks_;
};

}  // namespace tidemark
