// Writes the checkpoints of an appliance's primaries to etcd in shared transactions, at a rate that is bounded for the
// whole site. See journal/stale-disks.md.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "control/appliance_context.h"

namespace tidemark {

// How long an acknowledgement waits for its checkpoint.
inline constexpr Duration kCheckpointTimeout = 1s;

// Runtime thread only.
class CheckpointWriter {
 public:
  // Adds at most two conditions and two writes.
  using TransactionBuilder = std::function<void(Transaction&)>;

  explicit CheckpointWriter(ApplianceContext& context);

  // Calls `builder` just before the next transaction is sent, unless this task is cancelled first. The transaction also
  // fails if another caller's condition does.
  Task<Status> write_checkpoint(TransactionBuilder builder);
  // Whether the current transaction with its retries has taken kCheckpointTimeout.
  bool is_stalled() const;
  // Whether that or the last one has.
  bool is_late() const { return was_last_commit_late_ || is_stalled(); }

 private:
  struct Request {
    TransactionBuilder builder;
    Promise<Status> completion;
  };

  Task<> commit_requests();

  ApplianceContext& context_;
  std::deque<std::weak_ptr<Request>> requests_;
  std::optional<MonotonicTime> first_attempt_time_;  // Since the last commit.
  bool was_last_commit_late_ = false;
  Signal request_added_;
  TaskScope tasks_;
};

}  // namespace tidemark
