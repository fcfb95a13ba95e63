// A primary's connection to one other copy: brings it up to date, then streams new batches to it.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "recovery/replication_window.h"
#include "recovery/session_sender.h"

namespace tidemark {

// Starts a new session after every failure, whether or not the backup is in the in-sync set. Notifies the context's
// `log_changed` when an acknowledgement or `is_required` changes.
class BackupLink {
 public:
  struct Acknowledgement {
    StreamPosition position;
    uint64_t barrier = 0;
  };

  // `session_counter` numbers the sessions of all links of the view.
  BackupLink(CopyContext& context, CopyStore& store, ReplicationWindow& window, uint64_t& session_counter,
             std::string backup, bool is_member);

  // A member is in the in-sync set, or a transaction that adds it may still commit.
  void set_member(bool is_member);
  // Whether commits wait for this backup.
  bool is_required() const { return is_member_ || is_joining_; }
  // Whether the backup has confirmed in this session that it holds everything that is committed.
  bool is_current() const { return acknowledgement_.barrier > 0; }
  const Acknowledgement& get_acknowledgement() const { return acknowledgement_; }
  // Returns why a required backup should leave the in-sync set, or nullopt.
  std::optional<std::string> find_removal_reason() const;

  // While a backup replays the log, appends may take only part of its rate, so that it catches up under any load.
  bool is_replaying_log() const { return phase_ == Phase::kLog && !is_required(); }
  void charge_appended_bytes(uint64_t appended_bytes);
  bool should_delay_appends() const { return is_replaying_log() && append_credit_bytes_ < 0; }

  uint64_t get_trim_backlog_bytes() const { return is_current() ? trim_backlog_bytes_ : 0; }
  // For how long a rebuild of the backup has been suspending the primary's trimming.
  Duration get_snapshot_age() const { return snapshot_ ? context_.get_time() - snapshot_time_ : Duration(); }

  // The caller holds the window's overlay_mutex.
  void forward_overlay_update(const std::vector<OverlayWrite>& writes, uint64_t version, bool must_flush);

 private:
  enum class Phase : uint8_t { kIdle, kSnapshot, kOverlays, kLog };

  Task<> run();
  Task<Status> run_session();
  void end_session(const Error& error);
  // Runs `read(CopyFiles&)` in a job.
  template <typename Function, typename T = std::invoke_result_t<Function&, CopyFiles&>>
  Task<T> read_history(Function read);
  // These return the position at which the backup's log then ends.
  Task<Result<StreamPosition>> align_log(const pb::StartSession::Reply& backup_state);
  Task<Result<StreamPosition>> send_snapshot();
  Task<Status> synchronize_overlays(pb::StartSession::Reply backup_state);
  Task<Status> send_log(StreamPosition sent_position);
  Task<Result<std::vector<Batch>>> read_committed_batches(StreamPosition after);
  std::vector<Batch> list_uncommitted_batches(StreamPosition after) const;
  void send_batches(const std::vector<Batch>& batches, StreamPosition end_position);
  void begin_joining();
  void record_acknowledgement(Acknowledgement acknowledgement);

  CopyContext& context_;
  CopyStore& store_;
  ReplicationWindow& window_;
  uint64_t& session_counter_;
  const std::string backup_;
  bool is_member_;
  bool needs_rebuild_ = false;
  MonotonicTime last_progress_time_;           // When it became required, or last acknowledged while current.
  std::optional<MonotonicTime> failure_time_;  // Of the first failure since it was last current.
  std::string last_error_;
  Duration retry_delay_{};

  // The current session.
  Phase phase_ = Phase::kIdle;
  bool is_joining_ = false;
  bool supports_lost_data_ = false;
  uint64_t trim_backlog_bytes_ = 0;
  int64_t append_credit_bytes_ = 0;
  uint64_t sent_barrier_ = 0;
  Acknowledgement acknowledgement_;
  std::shared_ptr<SnapshotReader> snapshot_;  // Retains the log after the snapshot until the backup has it.
  MonotonicTime snapshot_time_;
  std::optional<Semaphore::Reservation> rebuild_slot_;
  std::optional<SessionSender> sender_;
  TaskScope tasks_;
};

// Whether this copy's disk is full, stalled or damaged, so that another copy should be the primary.
bool is_unfit_as_primary(const CopyContext& context, const CopyStore& store);

}  // namespace tidemark
