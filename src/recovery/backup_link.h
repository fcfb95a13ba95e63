// A primary's connection to one other copy: brings it up to date, then streams new batches to it.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "recovery/copy_maintenance.h"
#include "recovery/replication_window.h"
#include "recovery/session_sender.h"
#include "recovery/transfer_pacer.h"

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

  void record_append(uint64_t appended_bytes);
  // For these two, see TransferPacer.
  bool update_priority();
  void record_log_pressure(bool lacks_log_space);
  uint64_t get_trim_backlog_bytes() const { return is_current() ? backup_log_size_.backlog_bytes : 0; }

  // The caller holds the window's overlay_mutex.
  void forward_overlay_update(const std::vector<OverlayWrite>& writes, uint64_t version, bool must_flush);
  void forward_connection_change(const pb::ConnectionChange& change);

 private:
  enum class Phase : uint8_t { kIdle, kOverlays, kLog };

  Task<> run();
  Task<Status> run_session();
  void end_session(const Error& error);
  // Runs `read(CopyFiles&)` in a job.
  template <typename Function, typename T = std::invoke_result_t<Function&, CopyFiles&>>
  Task<T> read_history(Function read);
  // These return the position at which the backup's log then ends.
  Task<Result<StreamPosition>> align_log(const pb::StartSession::Reply& backup_state);
  Task<Result<StreamPosition>> send_snapshot();
  Task<Status> send_snapshot_chunks(std::shared_ptr<SnapshotReader> snapshot);
  // Fails the session after an error.
  Task<> synchronize_overlays(pb::StartSession::Reply backup_state);
  Task<Status> copy_overlays(const pb::StartSession::Reply& backup_state);
  bool should_pause_catch_up() const;
  void record_reply(const pb::Replicate::Reply& reply);
  Task<Status> send_log(StreamPosition sent_position);
  bool has_news(StreamPosition sent_position) const;
  // Returns none for a heartbeat.
  Task<Result<std::vector<Batch>>> read_next_batches(StreamPosition after);
  Task<Result<std::vector<Batch>>> read_committed_batches(StreamPosition after);
  std::vector<Batch> list_uncommitted_batches(StreamPosition after) const;
  void send_batches(const std::vector<Batch>& batches, StreamPosition end_position);
  // Returns false while the overlays are being copied.
  bool try_begin_joining();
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
  DelayBudget delay_budget_{kInitialDelayCapacity};

  // The current session.
  Phase phase_ = Phase::kIdle;
  bool is_joining_ = false;
  bool supports_lost_data_ = false;
  CopyMaintenance::LogSize backup_log_size_;
  uint64_t sent_barrier_ = 0;
  Acknowledgement acknowledgement_;
  // These two are set until the backup is current.
  std::optional<Semaphore::Reservation> rebuild_slot_;
  std::optional<TransferPacer> pacer_;
  std::optional<SessionSender> sender_;
  TaskScope tasks_;
};

// Whether this copy's disk is full, stalled or damaged, so that another copy should be the primary.
bool is_unfit_as_primary(const CopyContext& context, const CopyStore& store);

}  // namespace tidemark
