// The latency that a disk or a peer has sustained. It does no I/O.
#pragma once

#include <array>
#include <set>

#include "base/time.h"

namespace tidemark {

// The latency of an interval is the duration of the longest request that overlaps it, finished or not. The sustained
// latency is the lowest one of the intervals in the last 1.25 s. So a stall of under 1 s does not raise it, however
// many requests it delays, and neither does the end of an idle period.
class LatencyMeter {
 public:
  void begin_request(MonotonicTime now) { start_times_.insert(now); }
  // `start_time` is the argument of begin_request.
  void end_request(MonotonicTime start_time, MonotonicTime now);
  Duration get_sustained_latency(MonotonicTime now) const;

 private:
  struct Interval {
    int64_t index = 0;
    Duration latency{};
  };
  static constexpr int64_t kIntervalCount = 10;

  std::multiset<MonotonicTime> start_times_;              // Of the requests in progress.
  std::array<Interval, kIntervalCount + 1> intervals_{};  // A ring that includes the current interval.
};

// The bytes that a disk has recently written per second in which it was busy. Unlike its latency, that does not depend
// on its queue, so equal disks have equal speeds under any load.
class SpeedMeter {
 public:
  void record_request(MonotonicTime start_time, MonotonicTime now, uint64_t byte_count);
  double get_bytes_per_second() const;

 private:
  MonotonicTime end_time_;  // Of the last request.
  double byte_count_ = 0;   // These two decay.
  double busy_seconds_ = 0;
};

}  // namespace tidemark
