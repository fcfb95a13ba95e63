// A primary's connection to one other copy: brings it up to date, then streams new batches to it.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "recovery/replication/backup_progress.h"
#include "recovery/replication/backup_transfer.h"
#include "recovery/replication/replication_window.h"

namespace tidemark {

// Does the I/O of a BackupProgress. Starts a new session after every failure, whether or not the backup is in the
// in-sync set. Notifies the context's `log_changed` when an acknowledgement or `is_required` changes.
class BackupLink {
 public:
  // `session_counter` numbers the sessions of all links of the view.
  BackupLink(CopyContext& context, CopyStore& store, ReplicationWindow& window, uint64_t& session_counter,
             std::string backup, bool is_member);

  // For these five, see BackupProgress.
  void set_member(bool is_member);
  bool is_required() const { return progress_.is_required(); }
  bool is_current() const { return progress_.get_state() == BackupProgress::State::kCurrent; }
  const BackupProgress::Acknowledgement& get_acknowledgement() const { return progress_.get_acknowledgement(); }
  std::optional<std::string> find_removal_reason() const;
  // Whether the backup has long been outside the set because it is too slow, or unreachable from this appliance.
  bool is_excluded_persistently() const;
  // Returns the result of CopyStore::find_unreadable_log_gsn if the backup's catch-up has stopped there, or zero.
  Gsn get_unreadable_log_gsn() const { return unreadable_log_gsn_; }

  // For these three, see TransferShare.
  void record_append(uint64_t appended_bytes);
  void record_full_log();
  bool must_appends_wait();
  uint64_t get_trim_backlog_bytes() const { return is_current() ? sender_->get_last_reply().trim_backlog_bytes() : 0; }

  bool has_room_for_overlay_update() const;
  // Ends the session of a backup that has no such room, unless commits wait for it.
  void end_stalled_catch_up();
  // The caller holds the window's overlay_mutex.
  void forward_overlay_update(const std::vector<OverlayWrite>& writes, uint64_t version, bool must_flush);
  void forward_connection_change(const pb::ConnectionChange& change);

 private:
  void update_exclusion_duration(bool is_member);
  Task<> run();
  Task<Status> run_session();
  void end_session(const Error& error);
  // These three return the position at which the backup's log then ends.
  Task<Result<StreamPosition>> align_log(const pb::StartSession::Reply& backup_state);
  Task<Result<StreamPosition>> truncate_backup(const pb::StartSession::Reply& backup_state);
  Task<Result<StreamPosition>> rebuild_backup(const pb::StartSession::Reply& backup_state);
  Task<Status> wait_for_admission();
  Task<Status> open_snapshot(std::string resume_token);
  Task<Status> begin_rebuild(pb::Replicate::BeginRebuild::Base base);
  Task<Status> send_snapshot_chunks();
  pb::SnapshotSource describe_snapshot_source();

  // Fails the session after an error.
  Task<> synchronize_overlays(pb::StartSession::Reply backup_state);
  Task<Status> copy_overlays(const pb::StartSession::Reply& backup_state);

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

  void record_transfer(uint64_t transferred_bytes);
  void update_transfer();
  bool is_waiting_for_slow_disk() const;
  Duration get_admission_delay() const { return peer_.admission_delay.get_delay(context_.get_time()); }
  // Also covers a backup that another primary has found slow. Requires a session.
  Duration get_join_delay() const;
  bool is_commit_late() const { return is_lag_excessive(window_.lag.get_lag(context_.get_time())); }
  SpeedObservation observe_speeds() const;
  bool is_backup_slow() const;
  pb::PrimaryCondition get_primary_condition() const;
  bool has_unsent_slow_verdict() const;

  CopyContext& context_;
  CopyStore& store_;
  ReplicationWindow& window_;
  uint64_t& session_counter_;
  const std::string backup_;
  PeerState& peer_;
  BackupProgress progress_;
  TransferShare share_;
  std::optional<MonotonicTime> append_wait_start_time_;  // Of the append that now waits for the transfer.
  Duration retry_delay_{};
  bool has_session_timed_out_ = false;  // The backup may be too slow to get as far as an admission delay.
  Gsn unreadable_log_gsn_;
  Duration exclusion_duration_{};  // Without the times in which a transfer waited or gained.
  MonotonicTime exclusion_update_time_ = context_.get_time();
  // From an outage or a rebuild until the backup is current. While it exists, compaction keeps what a resumed or
  // incremental rebuild needs.
  std::shared_ptr<SnapshotReader> snapshot_;

  // The current session.
  SnapshotReader::Progress snapshot_progress_ = SnapshotReader::Progress::kFinished;
  std::optional<SessionSender> sender_;
  SlowCopyDetector detector_;
  pb::PrimaryCondition sent_condition_ = pb::PRIMARY_CONDITION_HEALTHY;
  int64_t sent_retention_revision_ = 0;
  std::optional<MonotonicTime> catch_up_start_time_;  // Of the first read since the backup was last at the head.
  std::optional<BackupTransfer> transfer_;            // Until it joins.
  TaskScope tasks_;
};

// Whether this copy's disk is full, stalled or damaged, so that another copy should be the primary.
bool has_storage_fault(const CopyContext& context, const CopyStore& store);

}  // namespace tidemark
