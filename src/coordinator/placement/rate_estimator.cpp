#include "coordinator/placement/rate_estimator.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tidemark::coordinator {
namespace {

constexpr Duration kMinimumTimeConstant = 10s;
// The peak decays this many times more slowly than the average.
constexpr double kPeakLifetimeFactor = 60;
constexpr Duration kMinimumSustainedDuration = 20s;

}  // namespace

void RateEstimator::add_sample(uint64_t total_bytes, MonotonicTime time, Duration move_duration) {
  const std::optional<Sample> previous = std::exchange(last_sample_, Sample{total_bytes, time});
  if (!previous) lowest_rates_.emplace_back(time, 0);
  // The counter goes back when a stream loses history, or its host drops its buffer.
  if (!previous || time <= previous->time || total_bytes < previous->total_bytes) return;
  const double seconds = to_seconds(time - previous->time);
  const double exponent = -seconds / to_seconds(std::max(move_duration, kMinimumTimeConstant));
  const double rate = static_cast<double>(total_bytes - previous->total_bytes) / seconds;
  average_ = std::lerp(rate, average_, std::exp(exponent));
  peak_ = std::max(average_, peak_ * std::exp(exponent / kPeakLifetimeFactor));
  while (!lowest_rates_.empty() && lowest_rates_.back().second >= rate) lowest_rates_.pop_back();
  lowest_rates_.emplace_back(time, rate);
  while (time - lowest_rates_.front().first >= std::max(move_duration, kMinimumSustainedDuration)) {
    lowest_rates_.pop_front();
  }
}

uint64_t RateEstimator::get_burst_bytes_per_second() const {
  return static_cast<uint64_t>(peak_ - (lowest_rates_.empty() ? 0 : std::min(peak_, lowest_rates_.front().second)));
}

}  // namespace tidemark::coordinator
