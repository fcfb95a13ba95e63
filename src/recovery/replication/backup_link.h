// A primary's connection to one other copy: brings it up to date, then streams new batches to it.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "recovery/replication/backup_progress.h"
#include "recovery/replication/replication_window.h"
#include "recovery/replication/session_sender.h"

namespace tidemark {

// What the copy set, or a transaction that may still commit, says about a backup. Ascending.
enum class MemberKind : uint8_t { kNone, kPartial, kInSync };

// Does the I/O of a BackupProgress. Starts a new session after every failure, whether or not the backup is in the
// in-sync set. Notifies the copy's `log_changed` when an acknowledgement or `is_required` changes.
class BackupLink {
 public:
  // `session_counter` numbers the sessions of all links of the view.
  BackupLink(HostedCopy& copy, CopyStore& store, ReplicationWindow& window, uint64_t& session_counter,
             std::string backup, bool is_member);

  void set_member_kind(MemberKind kind);
  // Whether the session applies to the backup's suffix.
  bool has_suffix() const { return has_suffix_; }
  // Whether the backup is not expected to take new batches within a moment.
  bool is_unavailable() const;
  // For these four, see BackupProgress.
  bool is_required() const { return progress_.is_required(); }
  bool is_current() const { return progress_.get_state() == BackupProgress::State::kCurrent; }
  const BackupProgress::Acknowledgement& get_acknowledgement() const { return progress_.get_acknowledgement(); }
  std::optional<std::string> find_removal_reason() const;
  // Whether the backup has long been outside the set because it is too slow, or unreachable from this appliance.
  bool is_excluded_persistently() const;
  std::optional<uint64_t> get_append_bytes_per_second() const;  // See TrimBacklog.
  Duration get_reply_latency() const { return detector_.get_reply_latency(copy_.get_time()); }

  void forward_connection_change(const pb::ConnectionChange& change);

 private:
  void update_exclusion_duration(bool is_member);
  Task<> run();
  Task<Status> run_session();
  void end_session(const Error& error);
  // `request` needs only its `creation`.
  Task<ReplyResult<pb::StartSession>> start_session(pb::StartSession request);
  bool is_standby() const;
  bool can_continue_log(const pb::StartSession::Reply& backup_state) const;
  pb::StartSession plan_new_log(const pb::StartSession::Reply& backup_state) const;
  // Returns the position at which the backup's log then ends.
  Task<Result<StreamPosition>> truncate_backup(const pb::StartSession::Reply& backup_state);
  Task<> keep_zeros_records();

  Task<Status> send_log(StreamPosition sent_position);
  bool has_unsent_updates(StreamPosition sent_position) const;
  // Returns none for a heartbeat.
  Task<Result<std::vector<Batch>>> read_next_batches(StreamPosition after);
  Task<Result<std::vector<Batch>>> read_committed_batches(StreamPosition after);
  std::vector<Batch> list_uncommitted_batches(StreamPosition after) const;
  void record_head_reached();
  void forward_retention(pb::Replicate::Append& append);
  void send_batches(const std::vector<Batch>& batches, StreamPosition end_position);
  void record_reply(BackupProgress::Acknowledgement acknowledgement);

  // While it is, no copy counts as slow: a removal would only add a standby's writes and a backfill to the load.
  bool is_site_overloaded() const { return copy_.resources.overload.is_site_overloaded(); }
  Duration get_admission_delay() const;
  Duration get_catch_up_timeout() const;
  // Also covers a backup that another primary has found slow. Requires a session.
  Duration get_join_delay() const;
  bool is_commit_late() const { return is_lag_excessive(window_.lag.get_lag(copy_.get_time())); }
  SpeedObservation observe_speeds() const;
  bool is_backup_slow() const;
  pb::PrimaryCondition get_primary_condition() const;
  bool has_unsent_slow_verdict() const;

  HostedCopy& copy_;
  CopyStore& store_;
  ReplicationWindow& window_;
  uint64_t& session_counter_;
  const std::string backup_;
  PeerState& peer_;
  BackupProgress progress_;
  MemberKind member_kind_ = MemberKind::kNone;
  Duration retry_delay_{};
  StreamPosition stored_position_;  // Where the backup's log ended at its last reply.
  MonotonicTime rejoin_deadline_;
  MonotonicTime new_log_time_;  // When it last began a suffix or an empty copy.
  bool has_ever_joined_ = false;
  bool has_joined_at_head_ = false;     // Since it was last in sync.
  bool has_session_timed_out_ = false;  // The backup may be too slow to get as far as an admission delay.
  Duration exclusion_duration_{};
  MonotonicTime exclusion_update_time_ = copy_.get_time();
  // From an outage until the backup is complete. While it exists, compaction keeps what an incremental rebuild needs.
  std::shared_ptr<SnapshotReader> snapshot_;

  // The current session.
  bool has_suffix_ = false;
  bool is_repeated_suffix_ = false;  // The session has begun a suffix, and not the first since the backup was in sync.
  MonotonicTime
      trial_end_time_;  // If a suffix has joined while commits were on time: until then, their lag is blamed on it.
  std::optional<SessionSender> sender_;
  SlowCopyDetector detector_;
  pb::PrimaryCondition sent_condition_ = pb::PRIMARY_CONDITION_HEALTHY;
  int64_t sent_retention_revision_ = 0;
  std::optional<MonotonicTime> catch_up_start_time_;  // Of the first read since the backup was last at the head.
  std::optional<IoScheduler::Flow> link_flow_;        // Until commits wait for it.
  TaskScope tasks_;
};

// Whether this copy's disk is full, stalled or damaged, so that another copy should be the primary.
bool has_storage_fault(const HostedCopy& copy, const CopyStore& store);

}  // namespace tidemark
