// The counter that grants the GSNs of one term.
#pragma once

#include <mutex>

#include "io/execution/runtime.h"
#include "protocol/gsn.h"
#include "sequencer/watermark_pacing.h"

namespace tidemark {

// A host whose write waits longer for a grant reports a stall, and looks for a successor of the sequencer.
inline constexpr Duration kGrantStallTime = 70ms;

// Keeps no durable state. A term's first Sequencer is created after that term was committed in etcd, and each later one
// from the `last_index` of the destroyed previous one; see source/sequencer_transfers.h.
class Sequencer {
 public:
  Sequencer(Runtime& runtime, uint64_t term, uint64_t term_id, uint64_t last_index = 0)
      : runtime_(runtime), term_(term), term_id_(term_id), initial_index_(last_index), last_index_(last_index) {}
  // Ends the waits in progress, which do not touch the sequencer afterwards.
  ~Sequencer();

  uint64_t get_term() const { return term_; }
  uint64_t get_term_id() const { return term_id_; }
  uint64_t count_granted_gsns() { return get_last_index() - initial_index_; }
  uint64_t get_last_index() {
    const std::scoped_lock lock(mutex_);
    return last_index_;
  }
  // Thread-safe.
  Result<pb::RequestGrant::Reply> grant(uint32_t count, bool is_activity);
  void set_round_interval(Duration interval) { round_interval_ = interval; }
  // See pb::WaitForActivity. Activity ends all waits together, in a round, and rounds are the round interval apart.
  // Returns the GSN that the caller's watermark must reach, or nullopt if it needs a new one regardless.
  Task<std::optional<Gsn>> wait_for_activity(Gsn after, Duration hold);

 private:
  // Waits and posted callbacks can outlive the sequencer.
  struct Rounds {
    Sequencer* sequencer = nullptr;
    uint64_t count = 0;
    Gsn last_activity;  // At the start of the last round.
    Signal started;
  };

  void schedule_round();
  Duration get_idle_hold(Duration hold);

  Runtime& runtime_;
  uint64_t term_;
  uint64_t term_id_;
  uint64_t initial_index_;
  Duration round_interval_ = kMinimumRoundInterval;
  std::shared_ptr<Rounds> rounds_ = std::make_shared<Rounds>(this);
  MonotonicTime next_round_time_ = runtime_.get_monotonic_time();
  std::unique_ptr<Timer> round_timer_;
  Gsn observed_activity_;  // By the last wait.
  MonotonicTime observed_activity_time_ = next_round_time_;

  std::mutex mutex_;  // Guards the members below.
  uint64_t last_index_;
  // The previous sequencer's last grant may have been activity that has had no round yet.
  Gsn last_activity_ = initial_index_ == 0 ? Gsn() : Gsn{term_, initial_index_};
  bool has_waiters_ = false;
};

}  // namespace tidemark
