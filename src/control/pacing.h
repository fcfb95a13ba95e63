// Bounds the periodic work that an appliance does for idle groups and copies, whatever their number.
#pragma once

#include "control/appliance_context.h"

namespace tidemark {

// Returns 1 for up to 16 groups per appliance of the site. It doubles with their number, up to 8.
int get_pacing_factor(const ApplianceConfig& config, const ControlMirror& mirror);
inline int get_pacing_factor(const ApplianceContext& context) {
  return get_pacing_factor(context.config, context.mirror);
}

// Returns the time until the next of every `factor` multiples of `interval`. `phase_key` selects which one, so polls
// with random keys are spread over those ticks. The polls of one tick share a wakeup, and their messages to one peer
// share a TLS record.
Duration get_time_until_phase(Runtime& runtime, Duration interval, int factor, uint64_t phase_key);

inline Duration get_time_until_paced_tick(const ApplianceContext& context, Duration interval, uint64_t phase_key = 0) {
  return get_time_until_phase(context.runtime, interval, get_pacing_factor(context), phase_key);
}

// Whether a group is idle: no write, fault or change of its state has been recorded for a few seconds. Only the polls
// of an idle group are paced.
class ActivityTracker {
 public:
  ActivityTracker(const ApplianceContext& context, uint64_t group_id);

  void record_activity();
  bool is_idle() const { return context_.runtime.get_monotonic_time() >= idle_time_; }
  // Notified when the group stops being idle.
  Signal& get_activation_signal() { return activated_; }

  // Waits for `interval` or, if the group is idle, until its paced tick or its next activity.
  Task<> wait_for_poll(Duration interval);

 private:
  const ApplianceContext& context_;
  const uint64_t group_id_;
  MonotonicTime idle_time_;
  Signal activated_;
};

}  // namespace tidemark
