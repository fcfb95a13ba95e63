// Divides one disk or one link between replication and background work. See docs/internals/copies.md.
#pragma once

#include <array>
#include <map>
#include <memory>

#include "base/decaying_sum.h"
#include "base/synchronization.h"
#include "base/time.h"
#include "base/units.h"

namespace tidemark {

// kMaintenance is indexing, trimming, re-encoding and compaction.
enum class IoClass : uint8_t { kMaintenance, kCatchUp, kRebuild, kScrub };

// Appends never wait here. Background flows share a window of bytes in flight by weight, and the window follows the
// resource's latency, so that they take the spare capacity without building a queue in front of the appends. It does no
// I/O, and must outlive its flows.
class IoScheduler {
 public:
  static constexpr Duration kTargetLatency = 200ms;
  static constexpr uint64_t kMinimumWindowBytes = 256 * kKibibyte;
  static constexpr uint64_t kMaximumWindowBytes = 256 * kMebibyte;

  // Has a share of the window while it exists.
  class Flow {
   public:
    Flow(IoScheduler& scheduler, IoClass io_class);
    Flow(const Flow&) = delete;
    ~Flow();

    uint64_t get_window_bytes() const;

   private:
    IoScheduler& scheduler_;
    const IoClass io_class_;
  };

  // Returns the size of the messages of a transfer that has `window_bytes`.
  static uint64_t get_message_bytes(uint64_t window_bytes);

  // `latency` is that of any write to the disk or message on the link, foreground or background.
  void record_latency(MonotonicTime now, Duration latency);
  bool is_congested() const { return is_congested_; }
  // Whether such writes have recently been in progress for a large share of the time.
  bool is_busy(MonotonicTime now) const;
  // If no flow exists, lowers the window to its minimum, because only background work tests the capacity.
  void restart_if_idle();

  // A step is a job whose size is unknown, so it needs a fixed share of the window. Returns nullptr without that.
  std::unique_ptr<Flow> try_begin_step(IoClass io_class);
  // Waits for that share, or until no other step of the class runs. Callers are served in the order of `deadline`.
  // `minimum_step_count` steps of the class may run at once, whatever the window.
  Task<std::unique_ptr<Flow>> begin_step(IoClass io_class, uint64_t minimum_step_count = 1,
                                         MonotonicTime deadline = {});
  // Merges that nothing waits for take turns, so that they reach the disk as an even load instead of in bursts.
  Task<Semaphore::Reservation> acquire_merge_turn() { return merge_turn_.acquire(); }

 private:
  uint64_t sum_weights() const;
  void notify_first_waiter();

  uint64_t window_bytes_ = kMaximumWindowBytes;
  std::array<uint64_t, 4> flow_counts_{};  // By IoClass.
  MonotonicTime adjustment_time_;
  Duration highest_latency_{};  // Since adjustment_time_.
  bool is_congested_ = false;   // The last adjustment found a latency above the target.
  MonotonicTime last_write_end_time_;
  DecayingSum busy_seconds_{1s};
  std::multimap<MonotonicTime, Signal> step_queue_;  // By deadline. Only the first is notified.
  Semaphore merge_turn_;
};

}  // namespace tidemark
