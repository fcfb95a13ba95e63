// Recognizes a copy whose disk makes its stream fall behind. None of these classes does I/O.
#pragma once

#include <array>
#include <deque>
#include <optional>

#include "base/time.h"
#include "protocol/batch.h"

namespace tidemark {

// The third longest duration of a copy's last eight writes of batches with records. One or two stalls do not raise it.
class WriteLatencyFilter {
 public:
  void record_write(Duration duration) { durations_.at(write_count_++ % durations_.size()) = duration; }
  Duration get_latency() const;

 private:
  std::array<Duration, 8> durations_{};
  uint64_t write_count_ = 0;
};

// The highest latency that a WriteLatencyFilter of a disk has had recently. A copy with few, long writes would
// otherwise need seconds to measure what another copy on its disk has already found.
class DiskLatencyPeak {
 public:
  void record_latency(MonotonicTime now, Duration latency);
  Duration get_latency(MonotonicTime now) const { return now < expiry_time_ ? latency_ : Duration(); }

 private:
  Duration latency_{};
  MonotonicTime expiry_time_;
};

// How much later than usual a primary commits batches after their time labels. That includes the backlog on the host,
// and does not depend on the offset between the clocks.
class CommitLagMeter {
 public:
  void record_append(MonotonicTime now, const BatchHeader& header);
  // Once per appended batch, in order.
  void record_commit(MonotonicTime now);
  Duration get_lag(MonotonicTime now) const;

 private:
  std::optional<Duration> lowest_offset_;  // Between a batch's label and its arrival.
  MonotonicTime offset_time_;
  std::deque<MonotonicTime> due_times_;  // When each uncommitted batch would have arrived without a backlog.
  Duration committed_lag_{};
};

// Whether a copy should leave the in-sync set. Both latencies are from a WriteLatencyFilter, for the same batches.
bool is_copy_slow(Duration commit_lag, Duration write_latency, Duration peer_write_latency);

// How long an appliance that was slow must keep up with a stream before it enters the in-sync set again.
class AdmissionDelay {
 public:
  void record_slow_copy(MonotonicTime now);
  // Keeps a delay from expiring, because the appliance is still falling behind.
  void extend_lifetime(MonotonicTime now);
  Duration get_delay(MonotonicTime now) const;

 private:
  Duration delay_{};
  MonotonicTime failure_time_;
  MonotonicTime expiry_time_;
};

}  // namespace tidemark
