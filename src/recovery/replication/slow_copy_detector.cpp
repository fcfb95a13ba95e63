#include "recovery/replication/slow_copy_detector.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "base/check.h"

namespace tidemark {
namespace {

constexpr Duration kExcessiveLag = 1s;
// A disk that recovers from a shorter stall keeps its copies. A removal after this lag still keeps the lag under 3 s.
constexpr Duration kExcessiveDiskLag = 2s;
constexpr Duration kMinimumLatency = 100ms;
constexpr int kMinimumRatio = 5;
constexpr int kMinimumSpeedRatio = 3;
constexpr double kRecentRateSeconds = 0.5;
constexpr int64_t kMinimumBaselineAgeSeconds = 4;
constexpr double kDroppedRateRatio = 0.7;
// The lowest offset rises by this fraction of the elapsed time, which exceeds the drift between two clocks.
constexpr int kDriftDivisor = 1000;
// After this long, the backup's write latency no longer includes the large writes of its catch-up.
constexpr Duration kComparisonDelay = 1s;
constexpr Duration kRemovalEvidenceLifetime = 4s;
// Replies come in order, so a slow link delivers them in bursts, during which the recent rate looks normal.
constexpr Duration kDropLifetime = 1s;
constexpr Duration kResyncLifetime = 3s;

// Under overload, the busiest of several equal disks collects the whole queue, so its latency alone proves nothing.
bool has_slower_disk(const SpeedObservation::Copy& copy, const SpeedObservation::Copy& peer) {
  return is_far_slower(copy.write_latency, peer.write_latency) &&
         peer.write_bytes_per_second > kMinimumSpeedRatio * copy.write_bytes_per_second;
}

// A backlog that the stream already had is no evidence against a copy.
bool has_lag_grown(const SpeedObservation& observation, Duration earlier_lag) {
  return observation.commit_lag > earlier_lag * 3 / 2;
}

bool should_compare_copies(const SpeedObservation& observation) {
  return observation.current_duration >= kComparisonDelay && is_lag_excessive(observation.commit_lag);
}

}  // namespace

void CommitLagMeter::record_append(MonotonicTime now, const BatchHeader& header) {
  Duration delay{};
  if (header.has_watermark()) {
    // Labels are external input, so they are limited to a range in which no difference overflows.
    const Duration label(std::clamp<int64_t>(header.covered_last_time_us, 0, INT64_MAX / 4));
    const Duration offset = now.time_since_epoch() - label;
    const Duration drift = (now - std::exchange(offset_time_, now)) / kDriftDivisor;
    // The clock has jumped back, or another sequencer's has replaced it.
    if (!lowest_offset_ || label <= last_label_ || header.term != last_term_) lowest_offset_ = offset - last_delay_;
    lowest_offset_ = std::min(offset, *lowest_offset_ + drift);
    delay = last_delay_ = offset - *lowest_offset_;
    last_label_ = label;
    last_term_ = header.term;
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

double ThroughputMeter::get_bytes_per_second(MonotonicTime now) const {
  return recent_rate_ * std::exp(-to_seconds(now - update_time_) / kRecentRateSeconds);
}

void ThroughputMeter::record_bytes(MonotonicTime now, uint64_t byte_count) {
  const int64_t last_second = now.time_since_epoch() / 1s;
  const int64_t recorded_second =
      std::max<int64_t>(update_time_.time_since_epoch() / 1s, last_second - std::ssize(past_rates_));
  for (int64_t second = recorded_second + 1; second <= last_second; ++second) {
    past_rates_.at(second % past_rates_.size()) = get_bytes_per_second(MonotonicTime(second * 1s));
  }
  recent_rate_ = get_bytes_per_second(now) + static_cast<double>(byte_count) / kRecentRateSeconds;
  update_time_ = now;
}

double ThroughputMeter::get_ratio(MonotonicTime now) const {
  ThroughputMeter current = *this;
  current.record_bytes(now, 0);
  double baseline = std::numeric_limits<double>::infinity();
  for (int64_t age = kMinimumBaselineAgeSeconds; age < std::ssize(past_rates_); ++age) {
    const int64_t second = now.time_since_epoch() / 1s + std::ssize(past_rates_) - age;
    baseline = std::min(baseline, current.past_rates_.at(second % past_rates_.size()));
  }
  return current.recent_rate_ < baseline ? current.recent_rate_ / baseline : 1;
}

bool ThroughputMeter::has_dropped(MonotonicTime now) const { return get_ratio(now) < kDroppedRateRatio; }

bool is_lag_excessive(Duration commit_lag) { return commit_lag > kExcessiveLag; }

bool is_far_slower(Duration latency, Duration peer_latency) {
  return latency > kMinimumLatency && latency > kMinimumRatio * peer_latency;
}

void SlowCopyDetector::record_reply(MonotonicTime send_time, MonotonicTime now, uint64_t committed_bytes,
                                    const SpeedObservation& observation) {
  reply_latency_.end_request(send_time, now);
  if (!has_slower_disk(observation.backup, observation.primary) &&
      !has_slower_disk(observation.primary, observation.backup))
    lag_before_slow_disk_ = observation.arrival_lag;
  if (std::exchange(resync_bytes_total_, observation.resync_bytes_total) != observation.resync_bytes_total) {
    resync_end_time_ = now + kResyncLifetime;
  }
  if (throughput_.has_dropped(now)) drop_end_time_ = now + kDropLifetime;
  if (now >= drop_end_time_) lag_before_drop_ = observation.arrival_lag;
  throughput_.record_bytes(now, committed_bytes);
}

bool SlowCopyDetector::is_lag_due_to_disk(const SpeedObservation& observation) const {
  return observation.commit_lag > kExcessiveDiskLag && has_lag_grown(observation, lag_before_slow_disk_);
}

bool SlowCopyDetector::is_backup_slow(MonotonicTime now, const SpeedObservation& observation) const {
  if (!should_compare_copies(observation)) return false;
  // A burst or a slow site delays the replies of every backup.
  const bool has_dropped_alone =
      observation.backup.throughput_ratio < kDroppedRateRatio * observation.primary.throughput_ratio;
  // After a longer silence, which a stalled disk can cause too, the throughput in the last reply is outdated.
  const bool carries_less = now >= resync_end_time_ && (now < drop_end_time_ || throughput_.has_dropped(now)) &&
                            (has_dropped_alone || observation.backup_silence > kExcessiveDiskLag);
  const Duration disk_latency = std::max(observation.primary.write_latency, observation.backup.write_latency);
  return (has_slower_disk(observation.backup, observation.primary) && is_lag_due_to_disk(observation)) ||
         (carries_less && has_lag_grown(observation, lag_before_drop_) &&
          is_far_slower(get_reply_latency(now), disk_latency));
}

bool SlowCopyDetector::is_primary_slow(MonotonicTime now, const SpeedObservation& observation) const {
  // A primary cannot tell its own slow link from a slow WAN, but only the former removes its appliance's backups.
  // The backup's appliance receives this stream too, so it is no reference once the stream is late.
  const double reference_ratio = should_compare_copies(observation) ? 1 : observation.backup.throughput_ratio;
  const bool suspects_link =
      now >= resync_end_time_ && observation.removal_time && !observation.was_backup_slow &&
      observation.primary.throughput_ratio < kDroppedRateRatio * reference_ratio &&
      now - *observation.removal_time < std::min(kRemovalEvidenceLifetime, observation.current_duration);
  // The lag is unknown while no batch arrives.
  if (!should_compare_copies(observation)) return suspects_link && throughput_.has_dropped(now);
  return suspects_link || (has_slower_disk(observation.primary, observation.backup) && is_lag_due_to_disk(observation));
}

}  // namespace tidemark
