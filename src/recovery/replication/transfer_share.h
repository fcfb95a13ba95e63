// Compares the transfer to one backup with the appends of its stream, so that the transfer ends under any load.
#pragma once

#include <cstdint>
#include <limits>

#include "base/time.h"
#include "recovery/copy.pb.h"

namespace tidemark {

// It outlasts sessions, and does no I/O. journal/copy-scheduling.md has the reasons for its constants.
class TransferShare {
 public:
  enum class State : uint8_t {
    kGaining,   // The backup receives more than is appended.
    kLosing,    // It receives less. Appends do not wait for it.
    kEnforced,  // It has gained too little for long, so appends get half of its rate until it reaches the head.
  };

  explicit TransferShare(MonotonicTime now) : interval_start_time_(now) {}

  // Forgets an idle time before `now`, and gives a losing transfer one interval in which it retains the log.
  void restart_interval(MonotonicTime now);
  void record_append(uint64_t appended_bytes);
  // Call these when the backup has acknowledged bytes, and when it has been sent everything that is committed.
  void record_transfer(uint64_t transferred_bytes);
  void record_head_reached();
  // A batch of the group waits for log space.
  void record_full_log();
  // Call this regularly. `may_enforce` is false while waiting appends would not bring the backup into the set sooner.
  void update_state(MonotonicTime now, bool may_enforce);

  State get_state() const { return state_; }
  bool must_appends_wait() const { return state_ == State::kEnforced && append_credit_bytes_ < 0; }
  // Whether trimming must keep the batches that the backup lacks. For a losing transfer, that would fill the log.
  bool retains_log() const { return state_ != State::kLosing; }
  // The less it has gained in the last interval, the more other transfers wait for it.
  pb::AdmitTransfer::Exclusion get_exclusion() const;
  // Whether it has received more than the load then, and has not reached the head.
  bool is_catching_up() const { return share_ > 1 && share_ != std::numeric_limits<double>::infinity(); }
  // Whether it has received only a small fraction of the load then.
  bool is_too_slow() const;
  // The bytes in flight with which the transfer gains at `latency`.
  uint64_t get_minimum_window_bytes(Duration latency) const;

 private:
  struct Interval {
    double appended_bytes = 0;
    double transferred_bytes = 0;
    bool had_full_log = false;
  };

  State state_ = State::kGaining;
  double share_ = std::numeric_limits<double>::infinity();  // The last interval's transfer, as a multiple of the load.
  MonotonicTime interval_start_time_;
  Interval interval_;
  double load_bytes_per_second_ = 0;  // The rate of appends when they last did not wait.
  double deficit_bytes_ = 0;          // What the transfer lacks to its minimum share.
  int64_t append_credit_bytes_ = 0;   // In kEnforced.
};

}  // namespace tidemark
