// Measures whether a lower latency raises the rate of a process's clients; see journal/polling.md. It does no I/O.
#pragma once

#include "base/time.h"

namespace tidemark {

// The requests of a client that waits for each reply look like those of a client with a fixed rate. Only an experiment
// distinguishes them. So the replies are counted in windows, and an occasional trial window uses the opposite mode.
class LatencyProbe {
 public:
  using Clock = std::chrono::steady_clock;

  void record_replies(Clock::time_point now, uint64_t reply_count);
  // The mode of the current window.
  bool is_latency_bound() const { return reply_count_ >= kMinimumReplyCount && (score_ > 0) != is_trial_; }

 private:
  // Polling after an isolated request costs more CPU time than the request.
  static constexpr uint64_t kMinimumReplyCount = 4;

  void finish_trial(double trial_rate);

  int score_ = 1;  // Rises with each trial in which the low latency has gained, and falls with any other.
  bool is_trial_ = false;
  int windows_per_trial_ = 1;
  int window_count_ = 0;  // Since the last trial.
  Clock::time_point window_start_time_;
  Clock::time_point last_reply_time_;
  uint64_t reply_count_ = 0;  // Since the last pause.
  uint64_t window_reply_count_ = 0;
  double previous_rate_ = 0;  // In replies per second, of the last window outside a trial.
};

}  // namespace tidemark
