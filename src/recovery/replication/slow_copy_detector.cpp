#include "recovery/replication/slow_copy_detector.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace tidemark {
namespace {

constexpr Duration kMinimumCommitLag = 750ms;
constexpr Duration kMinimumWriteLatency = 100ms;
constexpr int kMinimumLatencyRatio = 5;
constexpr Duration kLatencyPeakLifetime = 2s;
// The lowest offset rises by this fraction of the elapsed time, which exceeds the drift between two clocks.
constexpr int kDriftDivisor = 1000;
constexpr Duration kMinimumAdmissionDelay = 10s;
constexpr Duration kMaximumAdmissionDelay = 160s;
constexpr Duration kAdmissionDelayLifetime = 5min;

}  // namespace

Duration WriteLatencyFilter::get_latency() const {
  auto durations = durations_;
  std::ranges::sort(durations, std::greater());
  return durations[2];
}

void DiskLatencyPeak::record_latency(MonotonicTime now, Duration latency) {
  if (latency < get_latency(now)) return;
  latency_ = latency;
  expiry_time_ = now + kLatencyPeakLifetime;
}

void CommitLagMeter::record_append(MonotonicTime now, const BatchHeader& header) {
  Duration delay{};
  if (header.has_watermark()) {
    // Labels are external input, so they are limited to a range in which no difference overflows.
    const Duration label(std::clamp<int64_t>(header.covered_last_time_us, 0, INT64_MAX / 4));
    const Duration offset = now.time_since_epoch() - label;
    const Duration drift = (now - std::exchange(offset_time_, now)) / kDriftDivisor;
    lowest_offset_ = lowest_offset_ ? std::min(offset, *lowest_offset_ + drift) : offset;
    delay = offset - *lowest_offset_;
  }
  due_times_.push_back(now - delay);
}

void CommitLagMeter::record_commit(MonotonicTime now) {
  TIDEMARK_CHECK(!due_times_.empty(), "a batch was committed that was not appended");
  committed_lag_ = now - due_times_.front();
  due_times_.pop_front();
}

Duration CommitLagMeter::get_lag(MonotonicTime now) const {
  return due_times_.empty() ? committed_lag_ : std::max(committed_lag_, now - due_times_.front());
}

bool is_copy_slow(Duration commit_lag, Duration write_latency, Duration peer_write_latency) {
  return commit_lag > kMinimumCommitLag && write_latency > kMinimumWriteLatency &&
         write_latency > kMinimumLatencyRatio * peer_write_latency;
}

void AdmissionDelay::record_slow_copy(MonotonicTime now) {
  // The streams of one appliance fail together, and none can have returned within the delay.
  if (now - failure_time_ >= delay_) {
    delay_ = std::clamp(2 * get_delay(now), kMinimumAdmissionDelay, kMaximumAdmissionDelay);
  }
  failure_time_ = now;
  expiry_time_ = now + kAdmissionDelayLifetime;
}

void AdmissionDelay::extend_lifetime(MonotonicTime now) {
  if (now < expiry_time_) expiry_time_ = now + kAdmissionDelayLifetime;
}

Duration AdmissionDelay::get_delay(MonotonicTime now) const { return now < expiry_time_ ? delay_ : Duration(); }

}  // namespace tidemark
