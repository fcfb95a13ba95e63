// Tells an overloaded site from a site with a slow appliance. Removing copies relieves only the latter.
#pragma once

#include "base/task_scope.h"
#include "control/peers/membership.h"

namespace tidemark {

// Reports this appliance to its peers as overloaded while it is short of CPU, its disk is saturated or it counts as
// slow. The arguments must outlive it.
class OverloadMonitor {
 public:
  OverloadMonitor(Runtime& runtime, Membership& membership);

  // The primary of some stream counts this appliance as slow.
  void record_slow_verdict();
  bool has_slow_verdict() const { return runtime_.get_monotonic_time() < verdict_expiry_time_; }
  // Call it after each append, with the disk's sustained latency. So a hung disk does not count as saturated.
  void record_write_latency(Duration latency);
  bool is_disk_saturated() const { return runtime_.get_monotonic_time() < saturation_expiry_time_; }
  // Membership::is_site_overloaded, as of the last sample.
  bool is_site_overloaded() const { return is_site_overloaded_; }
  // Whether this appliance may act on another one's slowness. Its own timers are late about 1 s before the pings have
  // reported an overload of the site.
  bool may_count_peer_as_slow() const { return !is_site_overloaded_ && !is_last_sample_late_; }

 private:
  Task<> sample_timer_delays();

  Runtime& runtime_;
  Membership& membership_;
  MonotonicTime verdict_expiry_time_;
  MonotonicTime saturation_expiry_time_;
  bool is_last_sample_late_ = false;
  bool is_site_overloaded_ = false;
  TaskScope tasks_;
};

}  // namespace tidemark
