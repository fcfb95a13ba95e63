// Limits the bytes of concurrent extent requests to the recovery site by the latency of their replies. It does no I/O.
#pragma once

#include "base/time.h"
#include "base/units.h"

namespace tidemark::splitter {

// The window grows two to four times per round trip while replies are fast, and shrinks while requests queue. So a fast
// link is filled, and on a slow one requests wait here, where they cannot time out, instead of in the relays.
class CongestionWindow {
 public:
  static constexpr uint64_t kMinimumBytes = 128 * kKibibyte;
  static constexpr uint64_t kInitialBytes = 2 * kMebibyte;
  static constexpr uint64_t kMaximumBytes = 256 * kMebibyte;

  // A request of any size may start while the window is not full.
  bool is_full() const { return in_flight_bytes_ >= window_bytes_; }
  uint64_t get_window_bytes() const { return window_bytes_; }
  Duration get_smoothed_latency() const { return smoothed_latency_; }
  // The last reply's latency above the recent minimum.
  Duration get_queue_delay() const { return queue_delay_; }

  void add_request(uint64_t bytes);
  void remove_request(uint64_t bytes) { in_flight_bytes_ -= bytes; }
  // Adapts the window to a request of `bytes` that was answered after `latency`.
  void note_reply(uint64_t bytes, Duration latency, MonotonicTime now);

 private:
  // Returns the latency without queueing.
  Duration update_base_latency(Duration latency, MonotonicTime now);

  uint64_t window_bytes_ = kInitialBytes;
  uint64_t in_flight_bytes_ = 0;
  uint64_t peak_bytes_ = 0;  // Of in_flight_bytes_, since the window last shrank.
  Duration smoothed_latency_{};
  Duration queue_delay_{};
  // The lowest latencies of the current and the previous period.
  Duration current_minimum_ = Duration::max();
  Duration previous_minimum_ = Duration::max();
  MonotonicTime period_end_time_ = MonotonicTime::min();
};

}  // namespace tidemark::splitter
