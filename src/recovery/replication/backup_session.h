// A backup's end of one replication session.
#pragma once

#include <functional>

#include "recovery/storage/copy_maintenance.h"
#include "recovery/storage/copy_store.h"
#include "recovery/witness/commit_marker.h"

namespace tidemark {

// Applies a primary's messages in order. Create it after CopyStore::drain. Destruction fails the calls in progress.
class BackupSession {
 public:
  // It calls `on_current` when `store` has every batch that is committed.
  BackupSession(HostedCopy& copy, CopyRetention& retention, CommitMarker& commit_marker,
                const int64_t& replaced_set_revision, CopyStore& store, CopyMaintenance& maintenance,
                const pb::StartSession& request, std::function<void()> on_current);

  uint64_t get_view() const { return view_; }
  uint64_t get_session_number() const { return session_number_; }
  const pb::StartSession::Reply& get_start_reply() const { return start_reply_; }
  bool is_current() const { return state_ == State::kCurrent; }
  // How long the backup has been current.
  Duration get_current_duration() const { return is_current() ? copy_.get_time() - current_since_ : 0us; }
  pb::PrimaryCondition get_primary_condition() const { return primary_condition_; }
  bool is_commit_late() const { return is_commit_late_; }
  // Whether this log is larger than the primary's limit.
  bool exceeds_log_limit() const;
  // Empty while the backup is current.
  std::string describe_problem() const;

  Task<ReplyResult<pb::Replicate>> replicate(pb::Replicate request, Buffer payload);

 private:
  // It only ascends.
  enum class State : uint8_t { kCatchingUp, kCurrent, kFailed };

  void change_state(State state);
  Task<ReplyResult<pb::Replicate>> apply_in_order(pb::Replicate request, Buffer payload);
  pb::Replicate::Reply build_reply();
  Task<Status> apply_operation(const pb::Replicate& request, Buffer payload);
  Task<Status> append_batches(const pb::Replicate::Append& append, Buffer payload);

  HostedCopy& copy_;
  CopyRetention& retention_;
  CommitMarker& commit_marker_;
  const int64_t& replaced_set_revision_;  // See StreamCopy, which updates it.
  CopyStore& store_;
  CopyMaintenance& maintenance_;
  const std::function<void()> on_current_;
  const uint64_t view_;
  const uint64_t session_number_;
  pb::StartSession::Reply start_reply_;
  State state_ = State::kCatchingUp;
  Error failure_;                // In kFailed.
  MonotonicTime current_since_;  // In kCurrent.
  uint64_t started_count_ = 0;   // Of messages.
  uint64_t applied_count_ = 0;
  MonotonicTime last_arrival_time_;  // Of any started message.
  // From the last Append.
  pb::PrimaryCondition primary_condition_ = pb::PRIMARY_CONDITION_HEALTHY;
  bool is_commit_late_ = false;
  uint64_t log_limit_bytes_ = 0;
  uint64_t received_bytes_ = 0;
  Signal applied_;
  TaskScope tasks_;
};

}  // namespace tidemark
