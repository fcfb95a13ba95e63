#include "recovery/replication/overload_monitor.h"

#include <bitset>

#include "base/log.h"

namespace tidemark {
namespace {

// Exceeds the interval between the messages of a session.
constexpr Duration kSlowVerdictLifetime = 10s;
// Not aligned to the ticks, whose polls delay each other on an idle machine too.
constexpr Duration kTimerSampleInterval = 97ms;
// An appliance is short of CPU if half of the last samples exceed this delay. A pause delays only one sample.
constexpr Duration kMaximumTimerDelay = 5ms;
constexpr size_t kTimerSampleCount = 8;
// A disk is saturated if its sustained latency exceeds this.
constexpr Duration kMaximumWriteLatency = 100ms;
// The queue of an overloaded site moves between its appliances, which are idle while they wait for another one.
constexpr Duration kShortageLifetime = 30s;

}  // namespace

OverloadMonitor::OverloadMonitor(Runtime& runtime, Membership& membership)
    : runtime_(runtime), membership_(membership) {
  tasks_.spawn(sample_timer_delays());
}

void OverloadMonitor::record_slow_verdict() {
  verdict_expiry_time_ = runtime_.get_monotonic_time() + kSlowVerdictLifetime;
}

void OverloadMonitor::record_write_latency(Duration latency) {
  if (latency > kMaximumWriteLatency) saturation_expiry_time_ = runtime_.get_monotonic_time() + kShortageLifetime;
}

Task<> OverloadMonitor::sample_timer_delays() {
  std::bitset<kTimerSampleCount> late_samples;
  MonotonicTime shortage_expiry_time;
  while (true) {
    const MonotonicTime due_time = runtime_.get_monotonic_time() + kTimerSampleInterval;
    co_await sleep_for(runtime_, kTimerSampleInterval);
    const MonotonicTime now = runtime_.get_monotonic_time();
    late_samples <<= 1;
    late_samples[0] = is_last_sample_late_ = now - due_time > kMaximumTimerDelay;
    if (2 * late_samples.count() >= kTimerSampleCount) shortage_expiry_time = now + kShortageLifetime;
    const bool is_short_of_cpu = now < shortage_expiry_time;
    membership_.set_overloaded(is_short_of_cpu || is_disk_saturated() || has_slow_verdict());
    if (is_site_overloaded_ == membership_.is_site_overloaded()) continue;
    is_site_overloaded_ = !is_site_overloaded_;
    spdlog::info(
        "site_overload_changed is_site_overloaded={} is_short_of_cpu={} is_disk_saturated={} has_slow_verdict={}",
        is_site_overloaded_, is_short_of_cpu, is_disk_saturated(), has_slow_verdict());
  }
}

}  // namespace tidemark
