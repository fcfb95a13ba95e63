// Divides the disks and the network between replication and the transfer that rebuilds a backup or catches it up.
#pragma once

#include "recovery/delay_budget.h"
#include "recovery/trim_hold.h"

namespace tidemark {

// The capacity of a backup's first DelayBudget. It covers the end of a snapshot: the last changes, a flush and the
// opening of the journal.
inline constexpr Duration kInitialDelayCapacity = 2s;

// Lives for one session, until the backup is current. The transfer yields while commits are slow. Appends yield only to
// a transfer that would not end otherwise. `budget` limits the hold, and outlasts the session. It does no I/O, and its
// arguments must outlive it. docs/copies.md lists the rules, and journal/rebuild-under-load.md the reasons.
class TransferPacer {
 public:
  TransferPacer(CopyContext& context, CopyStore& store, DelayBudget& budget);
  TransferPacer(const TransferPacer&) = delete;
  ~TransferPacer() { budget_.update_state(context_.get_time(), false); }

  // Keeps trimming from passing `position`, except while the budget is exhausted. Returns whether the log is held.
  bool hold_log(std::optional<StreamPosition> position);
  // Restores the budget, and raises it in proportion to the work that a new rebuild would repeat.
  void finish_snapshot();
  void begin_log_replay();

  void record_append(uint64_t appended_bytes);
  void record_transfer(uint64_t sent_bytes);
  void record_reply(const pb::Replicate::Reply& reply) { has_backup_slow_commits_ = reply.has_slow_commits(); }
  // Call this regularly, with whether some batch of the group waits for space.
  void record_log_pressure(bool lacks_log_space);

  bool should_pause_transfer(bool has_payload_in_flight) const;
  // Gives the replay priority or ends that, and returns whether appends must wait for it.
  bool update_priority();

 private:
  // Until the backup joins, appends get half the rate of the replay.
  struct Priority {
    MonotonicTime interval_start_time;
    double previous_append_bytes_per_second = 0;
    uint64_t sent_bytes = 0;  // In this interval.
    int64_t append_credit_bytes = 0;
  };

  bool is_backup_fast_enough() const;
  bool needs_priority() const;
  // Ends the priority after an interval in which the backup received too little.
  void review_priority();
  void update_budget();

  CopyContext& context_;
  DelayBudget& budget_;
  TrimHold hold_;
  std::optional<StreamPosition> hold_position_;
  bool has_backup_slow_commits_ = false;
  int64_t transfer_credit_bytes_ = 0;  // May be sent although commits are slow.

  // Of the current phase: the snapshot, or the replay of the log.
  bool is_replaying_log_ = false;
  MonotonicTime start_time_;
  uint64_t appended_bytes_ = 0;
  uint64_t sent_bytes_ = 0;
  Duration hold_delay_{};

  std::optional<MonotonicTime> hold_delay_start_time_;  // Set while appends wait for the hold.
  std::optional<Priority> priority_;
};

}  // namespace tidemark
