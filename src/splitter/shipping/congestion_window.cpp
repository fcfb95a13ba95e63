#include "splitter/shipping/congestion_window.h"

#include <algorithm>

namespace tidemark::splitter {
namespace {

constexpr Duration kBaseLatencyPeriod = 10s;
// A standing queue raises the measured minimum; this bounds the effect.
constexpr Duration kMaximumBaseLatency = 1s;
constexpr Duration kFastGrowthQueueDelay = 50ms;
constexpr Duration kGrowthQueueDelay = 200ms;
constexpr Duration kShrinkQueueDelay = 500ms;
// Per round trip between those two delays. Other streams can hold the delay there, and a window that stopped growing
// would never regain its share of the link or disk.
constexpr uint64_t kAdditiveIncreaseBytes = kMebibyte;
constexpr int kSmoothingDivisor = 4;

}  // namespace

void CongestionWindow::add_request(uint64_t bytes) {
  in_flight_bytes_ += bytes;
  peak_bytes_ = std::max(peak_bytes_, in_flight_bytes_);
}

void CongestionWindow::note_reply(uint64_t bytes, Duration latency, MonotonicTime now) {
  smoothed_latency_ = std::max(latency, smoothed_latency_ + (latency - smoothed_latency_) / kSmoothingDivisor);
  queue_delay_ = latency - update_base_latency(latency, now);
  if (queue_delay_ < kGrowthQueueDelay) {
    const uint64_t factor = queue_delay_ < kFastGrowthQueueDelay ? 4 : 2;  // Per round trip.
    if (window_bytes_ < factor * peak_bytes_) {
      window_bytes_ = std::min(window_bytes_ + (factor - 1) * bytes, kMaximumBytes);
    }
  } else if (queue_delay_ > kShrinkQueueDelay) {
    window_bytes_ = std::min(window_bytes_, std::max(peak_bytes_, kMinimumBytes));
    window_bytes_ -= std::min(bytes / 2, window_bytes_ - kMinimumBytes);
    peak_bytes_ = in_flight_bytes_;
  } else if (window_bytes_ < peak_bytes_ + kAdditiveIncreaseBytes) {
    const uint64_t increase_bytes = bytes * kAdditiveIncreaseBytes / std::max(window_bytes_, kAdditiveIncreaseBytes);
    window_bytes_ = std::min(window_bytes_ + increase_bytes, kMaximumBytes);
  }
}

Duration CongestionWindow::update_base_latency(Duration latency, MonotonicTime now) {
  if (now >= period_end_time_) {
    previous_minimum_ = std::exchange(current_minimum_, Duration::max());
    period_end_time_ = now + kBaseLatencyPeriod;
  }
  current_minimum_ = std::min(current_minimum_, latency);
  return std::min({current_minimum_, previous_minimum_, kMaximumBaseLatency});
}

}  // namespace tidemark::splitter
