// Recognizes a copy whose disk or link makes its stream fall behind. None of these classes does I/O.
#pragma once

#include <array>
#include <deque>
#include <optional>

#include "base/time.h"
#include "protocol/batch.h"
#include "recovery/storage/latency_meter.h"

namespace tidemark {

// How much later than usual a primary commits batches after their time labels. That includes the backlog on the host,
// and does not depend on the offset between the clocks.
class CommitLagMeter {
 public:
  void record_append(MonotonicTime now, const BatchHeader& header);
  // Once per appended batch, in order.
  void record_commit(MonotonicTime now);
  Duration get_lag(MonotonicTime now) const;
  // The part of the lag that the last batch with a label had on its arrival.
  Duration get_arrival_lag() const { return last_delay_; }

 private:
  std::optional<Duration> lowest_offset_;  // Between a batch's label and its arrival.
  // Of the last batch with a label.
  MonotonicTime offset_time_;
  Duration last_label_{};
  Duration last_delay_{};
  uint64_t last_term_ = 0;

  std::deque<MonotonicTime> due_times_;  // When each uncommitted batch would have arrived without a backlog.
  Duration committed_lag_{};
};

// Tells a resource that has become slow from one that a burst saturates: only the first carries less than before.
class ThroughputMeter {
 public:
  void record_bytes(MonotonicTime now, uint64_t byte_count);
  double get_bytes_per_second(MonotonicTime now) const;
  // The recent rate as a fraction of the lowest one 4 to 12 s ago, at most 1. So the end of a burst is no drop.
  double get_ratio(MonotonicTime now) const;
  bool has_dropped(MonotonicTime now) const;

 private:
  MonotonicTime update_time_;
  double recent_rate_ = 0;               // A moving average, in bytes per second.
  std::array<double, 12> past_rates_{};  // A ring with its value at the start of each second.
};

// Whether commits are so late that a slow copy must leave the in-sync set.
bool is_lag_excessive(Duration commit_lag);
// Whether the copy with `latency` counts as the cause of such a lag.
bool is_far_slower(Duration latency, Duration peer_latency);

// What a primary knows about the speed of its own copy and of one backup.
struct SpeedObservation {
  struct Copy {
    Duration write_latency{};           // From the LatencyMeter of its disk.
    double throughput_ratio = 1;        // From the ThroughputMeter of its appliance.
    double write_bytes_per_second = 0;  // From the SpeedMeter of its disk.
  };

  Copy primary;
  Copy backup;
  Duration commit_lag{};
  Duration arrival_lag{};
  uint64_t resync_bytes_total = 0;
  Duration current_duration{};  // How long the backup has been current.
  Duration backup_silence{};
  bool was_backup_slow = false;
  std::optional<MonotonicTime> removal_time;  // When another primary last removed a backup of the primary's appliance.
};

// Compares a primary with one backup, for one session.
class SlowCopyDetector {
 public:
  void record_message(MonotonicTime now) { reply_latency_.begin_request(now); }
  // `committed_bytes` is the message's payload if commits have waited for it, and otherwise 0.
  void record_reply(MonotonicTime send_time, MonotonicTime now, uint64_t committed_bytes,
                    const SpeedObservation& observation);

  bool is_backup_slow(MonotonicTime now, const SpeedObservation& observation) const;
  bool is_primary_slow(MonotonicTime now, const SpeedObservation& observation) const;
  Duration get_reply_latency(MonotonicTime now) const { return reply_latency_.get_sustained_latency(now); }

 private:
  bool is_lag_due_to_disk(const SpeedObservation& observation) const;

  Duration lag_before_slow_disk_{};  // The arrival_lag when neither disk was last slower than the other.
  Duration lag_before_drop_{};       // Likewise when `throughput_` was last normal.
  LatencyMeter reply_latency_;
  ThroughputMeter throughput_;
  MonotonicTime drop_end_time_;  // Until then, an earlier drop of `throughput_` still counts.
  uint64_t resync_bytes_total_ = 0;
  // A resync takes whatever the other streams leave, so until then a drop of the rate says nothing about a link.
  MonotonicTime resync_end_time_;
};

}  // namespace tidemark
