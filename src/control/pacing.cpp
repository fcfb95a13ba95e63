#include "control/pacing.h"

#include <algorithm>
#include <bit>

namespace tidemark {
namespace {

constexpr size_t kUnpacedGroupsPerAppliance = 16;
constexpr size_t kMaximumPacingFactor = 8;
constexpr Duration kActivityLifetime = 3s;

}  // namespace

int get_pacing_factor(const ApplianceConfig& config, const ControlMirror& mirror) {
  const size_t unpaced_count = kUnpacedGroupsPerAppliance * std::max<size_t>(mirror.count_keys(kAppliancePrefix), 1);
  const size_t factor = std::bit_ceil((mirror.count_keys(kGroupPrefix) + unpaced_count - 1) / unpaced_count);
  return static_cast<int>(std::clamp<size_t>(factor, config.minimum_pacing_factor, kMaximumPacingFactor));
}

Duration get_time_until_phase(Runtime& runtime, Duration interval, int factor, uint64_t phase_key) {
  const Duration period = interval * factor;
  const Duration phase = interval * static_cast<int>(phase_key % factor);
  return period - (runtime.get_monotonic_time().time_since_epoch() + phase) % period;
}

ActivityTracker::ActivityTracker(const ApplianceContext& context, uint64_t group_id)
    : context_(context), group_id_(group_id), idle_time_(context.runtime.get_monotonic_time() + kActivityLifetime) {}

void ActivityTracker::record_activity() {
  const MonotonicTime now = context_.runtime.get_monotonic_time();
  if (now >= std::exchange(idle_time_, now + kActivityLifetime)) activated_.notify_all();
}

Task<> ActivityTracker::wait_for_poll(Duration interval) {
  if (!is_idle() || get_pacing_factor(context_) == 1) return sleep_for(context_.runtime, interval);
  return wait_for_signal(context_.runtime, activated_, get_time_until_paced_tick(context_, interval, group_id_));
}

}  // namespace tidemark
