#include "recovery/storage/latency_meter.h"

#include <algorithm>
#include <cmath>

#include "base/check.h"

namespace tidemark {
namespace {

constexpr Duration kIntervalDuration = 125ms;
// A sync takes about this long whatever its size, so that part of a request says nothing about the disk's speed.
constexpr Duration kFixedRequestDuration = 10ms;
constexpr double kSpeedDecaySeconds = 1;
constexpr double kMinimumBusySeconds = 1e-6;

int64_t get_interval_index(MonotonicTime time) { return time.time_since_epoch() / kIntervalDuration; }

}  // namespace

void LatencyMeter::end_request(MonotonicTime start_time, MonotonicTime now) {
  const auto request = start_times_.find(start_time);
  TIDEMARK_CHECK(request != start_times_.end(), "a request has ended that did not begin");
  start_times_.erase(request);
  const int64_t last_index = get_interval_index(now);
  for (int64_t index = std::max(get_interval_index(start_time), last_index - kIntervalCount); index <= last_index;
       ++index) {
    Interval& interval = intervals_.at(index % intervals_.size());
    interval = {index, std::max(now - start_time, interval.index == index ? interval.latency : 0us)};
  }
}

Duration LatencyMeter::get_sustained_latency(MonotonicTime now) const {
  const MonotonicTime oldest_start_time = start_times_.empty() ? now : *start_times_.begin();
  const int64_t end_index = get_interval_index(now);
  Duration lowest_latency = Duration::max();
  for (int64_t index = end_index - kIntervalCount; index < end_index; ++index) {
    const Interval& interval = intervals_.at(index % intervals_.size());
    const Duration finished_latency = interval.index == index ? interval.latency : 0us;
    const Duration pending_latency = get_interval_index(oldest_start_time) <= index ? now - oldest_start_time : 0us;
    lowest_latency = std::min(lowest_latency, std::max(finished_latency, pending_latency));
  }
  return lowest_latency;
}

void SpeedMeter::record_request(MonotonicTime start_time, MonotonicTime now, uint64_t byte_count) {
  const Duration busy_duration = now - std::min(now, std::max(start_time + kFixedRequestDuration, end_time_));
  const double decay = std::exp(-to_seconds(now - std::exchange(end_time_, now)) / kSpeedDecaySeconds);
  byte_count_ = byte_count_ * decay + static_cast<double>(byte_count);
  busy_seconds_ = busy_seconds_ * decay + to_seconds(busy_duration);
}

double SpeedMeter::get_bytes_per_second() const { return byte_count_ / std::max(busy_seconds_, kMinimumBusySeconds); }

}  // namespace tidemark
