// A primary's commit rule: appends each batch locally and on the backups, and commits it when all of them have it.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "recovery/storage/log_limiter.h"
#include "recovery/witness/commit_marker.h"

namespace tidemark {

using MemberKinds = std::map<std::string, MemberKind>;  // By appliance.

// Lives for one view. The store must be drained and have `view` in its state.
class Replicator {
 public:
  Replicator(HostedCopy& copy, CopyStore& store, CopyMaintenance& maintenance, CommitMarker& commit_marker,
             const pb::CopySet& copy_set);

  // Keeps a link to every other appliance in `copies`. Commits wait for the members among them.
  void update_links(const MemberKinds& copies);
  const BackupLinks& get_links() const { return links_; }
  // Only those that have the whole stream.
  std::vector<std::string> list_current_backups() const;
  // Those whose trimming paces the appends, or whose disk or link has the queue of the uncommitted batches.
  std::vector<std::string> list_limiting_appliances() const;

  // Makes a media error retryable while a backup exists from which it can be repaired.
  Error classify_read_error(Error error) const;

  // Applies backpressure before a batch with `record_bytes` of records is appended. kUnavailable if the disk is full,
  // or if commits or trimming have stalled.
  Task<Status> wait_for_credit(SpaceClass space_class, uint64_t record_bytes);
  LogLimiter& get_log_limiter() { return log_limiter_; }
  // The batch must follow the store's tail.
  Status append(const Batch& batch);
  // Waits until the store's tail is at or after `position`. Returns false if `timeout` elapses first.
  Task<bool> wait_for_tail(StreamPosition position, Duration timeout);
  bool is_committed(StreamPosition position) const;
  // kUnavailable after kHandlerTimeout.
  Task<Status> wait_for_commit(StreamPosition position);

  // A confirmed barrier proves that no later view had begun when it was requested, and that the backups have applied
  // the connection changes before it.
  uint64_t request_barrier();
  Task<Status> wait_for_barrier(uint64_t barrier);
  Task<Status> confirm_view() { return wait_for_barrier(request_barrier()); }

  // Applies `change` to the connection table. Each backup applies it before any later batch or barrier.
  void change_connections(const pb::ConnectionChange& change);

  // Until then, nothing is known to be committed.
  bool is_established() const { return confirmed_barrier_ > 0; }
  bool has_uncommitted_batches() const { return window_.uncommitted_bytes != 0; }
  uint64_t get_view() const { return window_.view; }
  uint64_t get_history_id() const { return window_.history_id; }
  StreamPosition get_committed_position() const { return window_.get_committed_position(); }
  Gsn get_committed_gsn() const { return from_proto(window_.committed.highest_gsn()); }
  // Whether a committed coverage range that has not been trimmed contains `gsn`.
  bool covers_gsn(Gsn gsn) const;
  // See copy_summary_suffix.
  pb::StreamSummary copy_committed_summary(Gsn first_range_end, int maximum_range_count = INT_MAX);

 private:
  Task<> follow_acknowledgements();
  void advance_commit();
  Task<Status> wait_for_backups(std::function<bool()> predicate);

  HostedCopy& copy_;
  CommitMarker& commit_marker_;
  CopyStore& store_;
  CopyMaintenance& maintenance_;
  ReplicationWindow window_;
  uint64_t confirmed_barrier_ = 0;
  uint64_t session_counter_ = 0;
  Gsn summary_trim_point_;
  Signal committed_;
  // By the awaited position, so that an append wakes only its successor among hundreds of waiting batches.
  std::map<StreamPosition, std::shared_ptr<Signal>> tail_signals_;
  BackupLinks links_;
  LogLimiter log_limiter_;
  TaskScope tasks_;
};

inline bool is_media_error(const Error& error) {
  return error.code == ErrorCode::kCorruption || error.code == ErrorCode::kIoError;
}

}  // namespace tidemark
