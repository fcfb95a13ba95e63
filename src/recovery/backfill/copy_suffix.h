// The second store of a copy that joins at the head. It takes the new batches while the copy's own store, which never
// lacks an interval, is backfilled. No read, repair or election uses it until it has replaced that store.
#pragma once

#include <optional>
#include <string>

#include "recovery/backfill/backfill.h"
#include "recovery/storage/copy_maintenance.h"

namespace tidemark {

// The coroutines must not overlap each other or a session.
class CopySuffix {
 public:
  CopySuffix(HostedCopy& copy, CopyRole& role, CopyStore& base);

  bool exists() const { return store_.is_ready(); }
  CopyStore& get_store() { return store_; }
  const CopyStore& get_store() const { return store_; }
  // The suffix must exist.
  CopyMaintenance& get_maintenance() { return *maintenance_; }

  // Whether the suffix is closed, unusable or complete, so that `open_stores` is due.
  bool needs_opening() const;
  // Whether the base has been attached. Its store then no longer describes the copy.
  bool is_complete() const;
  bool is_receiving() const { return backfill_ && backfill_->get_state() != Backfill::State::kWaiting; }
  // Opens the suffix if it is closed, replaces the base with it if it is complete, and then opens the base.
  Task<Status> open_stores(bool discards_damaged_tail);
  // Replaces any suffix with an empty one that continues `start`.
  Task<Status> create(uint64_t history_id, pb::StreamSummary start);
  // Fails if the suffix is complete.
  Task<Status> erase();
  void stop_backfill() { backfill_.reset(); }
  // See CopyStore.
  Task<Status> abandon(std::string name_suffix);

  // Whether it has been current since it was opened. The copy is then reconciled as soon as it is complete.
  bool was_current() const { return was_current_; }
  void set_was_current(bool was_current) { was_current_ = was_current; }

  void add_to_poll_answer(pb::GetCopyProgress::Reply& answer) const;
  void add_to_report(pb::WatchCopies::Reply::Copy& report) const;
  // Empty without a suffix.
  std::string describe_progress() const;

 private:
  bool is_unusable() const;
  void start_backfill();

  HostedCopy& copy_;
  CopyRole& role_;
  CopyStore& base_;
  CopyStore store_;
  bool was_current_ = false;
  std::optional<CopyMaintenance> maintenance_;  // From the first suffix on.
  std::optional<Backfill> backfill_;
};

void add_journal_usage(const JournalUsage& usage, pb::WatchCopies::Reply::Copy& report);

}  // namespace tidemark
