#include "io/execution/latency_probe.h"

#include <algorithm>
#include <utility>

namespace tidemark {
namespace {

constexpr Duration kMinimumWindowDuration = 8ms;
constexpr uint64_t kMinimumWindowReplyCount = 64;
constexpr int kMaximumWindowsPerTrial = 32;
constexpr double kMinimumRateRatio = 1.15;
// From either limit of the score, this many consecutive trials change the mode.
constexpr int kScoreLimit = 4;
// After a longer pause, the load may be another one.
constexpr Duration kMaximumPause = 100ms;

}  // namespace

void LatencyProbe::record_replies(Clock::time_point now, uint64_t reply_count) {
  if (now - std::exchange(last_reply_time_, now) > kMaximumPause) {
    *this = {};
    window_start_time_ = last_reply_time_ = now;
    return;
  }
  reply_count_ += reply_count;
  window_reply_count_ += reply_count;
  const std::chrono::duration<double> elapsed_time = now - window_start_time_;
  if (elapsed_time < kMinimumWindowDuration || window_reply_count_ < kMinimumWindowReplyCount) return;
  const double rate = static_cast<double>(std::exchange(window_reply_count_, 0)) / elapsed_time.count();
  window_start_time_ = now;
  if (is_trial_) return finish_trial(rate);
  previous_rate_ = rate;
  is_trial_ = ++window_count_ >= windows_per_trial_;
}

void LatencyProbe::finish_trial(double trial_rate) {
  const bool was_latency_bound = score_ > 0;
  const double rate_ratio = was_latency_bound ? previous_rate_ / trial_rate : trial_rate / previous_rate_;
  const bool has_gained = rate_ratio >= kMinimumRateRatio;
  score_ = std::clamp(score_ + (has_gained ? 1 : -1), 1 - kScoreLimit, kScoreLimit);
  const int window_count = has_gained == was_latency_bound ? windows_per_trial_ * 2 : windows_per_trial_ / 2;
  windows_per_trial_ = std::clamp(window_count, 1, kMaximumWindowsPerTrial);
  window_count_ = 0;
  is_trial_ = false;
}

}  // namespace tidemark
