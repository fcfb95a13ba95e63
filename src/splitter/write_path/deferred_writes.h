// The writes that are acknowledged before they reach the volume, because their marks are not durable yet. They are a
// part of the volume's write cache: they outlast a crash of the process, and a flush or an overlapping request waits
// for them. See journal/crash-state.md.
#pragma once

#include "base/extent_set.h"
#include "io/runtime.h"
#include "splitter/write_path/deferred_write_log.h"
#include "splitter/write_path/group_commit.h"

namespace tidemark::splitter {

// It applies them in batches, in their order. After an error it keeps and retries them, and accepts no others.
class DeferredWrites {
 public:
  using BatchWriter = std::function<Task<Status>(std::vector<LocalWrite>)>;

  explicit DeferredWrites(Runtime& runtime) : runtime_(runtime), rounds_([this] { return apply_batch(); }) {}

  // `log` is empty, and the stored state has its identifier.
  void enable(DeferredWriteLog log, std::function<Task<Status>()> persist_marks, BatchWriter write_batch);
  bool can_add_write(const LocalWrite& write) const { return is_eligible(write) && !lacks_room(write); }
  // Whether only that keeps `write` from being added.
  bool lacks_room(const LocalWrite& write) const;
  Signal& get_room_signal() { return room_freed_; }
  void add_write(LocalWrite write);

  bool is_empty() const { return writes_.empty(); }
  bool overlaps(Extent extent) const { return queued_extents_.overlaps(extent) || batch_extents_.overlaps(extent); }
  const std::vector<LocalWrite>& list_writes() const { return writes_; }
  // Of the last attempt.
  const Status& get_status() const { return status_; }
  // On success, the volume has the writes that were added before the call.
  Task<Status> apply_writes();
  // Ends the retries. The log keeps the remaining writes.
  Task<> stop();

 private:
  bool is_eligible(const LocalWrite& write) const;
  Task<Status> apply_batch();
  Task<> apply_in_background();

  Runtime& runtime_;
  std::optional<DeferredWriteLog> log_;
  std::function<Task<Status>()> persist_marks_;
  BatchWriter write_batch_;
  std::vector<LocalWrite> writes_;  // Those of the current batch, and then the queued ones.
  ExtentSet batch_extents_;
  ExtentSet queued_extents_;
  Status status_;
  Signal room_freed_;
  GroupCommit rounds_;
  TaskScope tasks_;
};

}  // namespace tidemark::splitter
