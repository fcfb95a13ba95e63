// The disk state of one copy, as seen from the runtime's thread.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "recovery/copy_context.h"
#include "recovery/exports/connection_table.h"
#include "recovery/replication/snapshot_receiver.h"
#include "recovery/storage/copy_files.h"

namespace tidemark {

// Runs the blocking calls as jobs. An operation keeps its lock until its job ends, even if its caller is cancelled, so
// a new role calls `drain` before it inspects the store.
//
// The store is closed (at first, and after a failed write), blank (open, without usable data) or ready.
class CopyStore {
 public:
  CopyStore(CopyContext& context, std::string directory);

  const std::string& get_directory() const { return directory_; }
  bool is_closed() const { return failure_.has_value(); }
  bool is_ready() const { return !failure_ && files_; }
  // The error that closed the store, or an error if it is blank.
  Status check_ready() const;
  // The store must be ready. Only methods that do no I/O may be called.
  CopyFiles& get_files() const { return *files_; }

  // Leaves the store blank, and its directory as it is, if that is empty, incomplete, corrupt or unreadable.
  // `discards_damaged_tail` first removes what follows get_intact_progress.
  Task<Status> open(bool discards_damaged_tail = false);
  // Empty unless the store is blank because its log is damaged after this position. It has no view.
  const pb::CopyProgress& get_intact_progress() const { return intact_progress_; }
  // Empty unless the store is blank because of an error.
  const std::string& get_open_error() const { return open_error_; }
  // These fail if the copy has a generation that the mirror lacks, and the second also for such a view.
  Status check_generation_is_known() const;
  Status check_mirror_is_recent() const;
  // Waits for the queued batches and all operations in progress.
  Task<Status> drain();
  // Deletes all data and leaves the store blank.
  Task<Status> erase();
  // Appends `suffix` to the directory's name instead.
  Task<Status> abandon(std::string suffix);
  // Leaves the store blank for a rebuild. If there is room, the old data is kept as the *previous copy*, to which
  // `open` returns until `discard_previous_copy`. Returns the snapshot's resume token.
  Task<Result<std::string>> begin_snapshot(pb::Replicate::BeginRebuild request);
  // Empty unless the store is blank, and has received part of a snapshot.
  const pb::SnapshotSource& get_unfinished_snapshot() const { return unfinished_snapshot_; }
  bool has_previous_copy() const { return has_previous_copy_; }
  Task<Status> discard_previous_copy();
  // These two fill a blank store. Without chunks, the result is an empty stream.
  Task<Status> write_snapshot_chunk(pb::Replicate::SnapshotChunk header, Buffer chunk);
  Task<Status> finish_creation(uint64_t history_id);

  // Validates `batch` and queues it for the next group commit. Notifies `log_changed` when it is durable.
  Status append(Batch batch);
  Task<Status> wait_for_appends();
  Task<Status> truncate(StreamPosition last);
  // Includes the queued batches.
  const pb::StreamSummary& get_tail() const { return tail_; }
  StreamPosition get_tail_position() const { return from_proto(tail_.position()); }
  pb::StreamSummary copy_tail_suffix() { return copy_summary_suffix(tail_, kMaximumGsn); }
  void trim_tail(Gsn trim_point);
  StreamPosition get_durable_position() const { return durable_position_; }
  // Fails while an append or the DiskProbe has exceeded kDiskWriteTimeout.
  Status check_writable() const;
  // The result of the last append, for kDiskWriteTimeout. It outlasts the reopening that follows a failure.
  Status get_recent_append_status() const;
  Duration get_write_latency() const {
    return context_.resources.disk_latency.get_sustained_latency(context_.get_time());
  }

  // The highest GSN that is known to be committed and is durable here. It bounds trimming.
  Gsn get_committed_gsn() const { return std::min(committed_gsn_, durable_gsn_); }
  void set_committed_gsn(Gsn gsn) { committed_gsn_ = gsn; }
  Gsn get_trim_point() const { return std::min(context_.get_trim_cut(), get_committed_gsn()); }
  // Keeps trimming from removing the batches after `position`, which `backup` needs. nullopt ends that hold.
  void set_held_position(const std::string& backup, std::optional<StreamPosition> position);
  // Returns the lowest position of a hold.
  std::optional<StreamPosition> get_held_position() const;

  // Applies aligned writes, and then `states`. A nonzero `version` says that the overlays then hold the writes up to
  // it.
  Task<Status> write_overlays(std::vector<OverlayWrite> writes, uint64_t version,
                              std::vector<pb::OverlayState> states = {});
  // For a new primary: its overlays, as they are, become those of `version`.
  Task<Status> define_overlay_version(uint64_t version);
  uint64_t get_overlay_version() const { return overlay_version_; }
  std::vector<OverlayDamage> list_overlay_damages() const;
  // Flushes the overlays, then records durably that the copy held everything that was committed in `view`.
  Task<Status> persist_state(uint64_t view);
  const pb::StoredCopyState& get_state() const { return state_; }
  // The next persist_state stores `epoch`.
  void set_lost_epoch(uint64_t epoch) { state_.set_lost_epoch(epoch); }
  pb::CopyProgress get_progress() const;
  // By image: the overlay version of the last write that this process has committed as the primary.
  const std::map<std::string, uint64_t>& get_committed_image_versions() const { return committed_image_versions_; }
  void record_image_commit(const std::string& image_id, uint64_t version);
  ConnectionTable& get_connections() { return connections_; }

  bool has_repair_request() const;
  bool has_index_damage() const { return is_ready() && files_->get_journal().has_index_damage(); }
  // Damage that the other copies cannot repair; cleared by `erase`.
  const std::optional<Error>& get_damage() const { return damage_; }
  void mark_damaged(Error error);
  // Whether I/O errors have kept closing the store, or failing its transfers. A rebuild ends that.
  bool has_unreadable_sectors() const;
  // For a read of the batches after `after` that has found corruption. Returns the GSN to which the log must be trimmed
  // to pass it, or zero if the damage is of a kind that a repair or a loss marker ends.
  Gsn find_unreadable_log_gsn(StreamPosition after) const;
  // Whether a batch has reverted to an image that this copy had trimmed. It cannot catch up past that batch.
  bool lacks_revert_target() const { return lacks_revert_target_; }
  void close(Error error);
  // Closes the store, so that another member takes over. The only member stays open, because a reopening could lose the
  // index of its newest segments.
  void handle_read_error(Error error);

  // Runs `function(CopyFiles&)` in a job, concurrently with appends and other such functions. It returns a Result and
  // must own what it uses.
  template <typename Function, typename T = std::invoke_result_t<Function&, CopyFiles&>>
  Task<T> run_with_files(Function function) {
    co_return co_await run_in_scope(tasks_, run_shared_job(std::move(function)));
  }
  Task<Result<Buffer>> run_query(pb::QueryCopy query);
  // Opens the previous copy for one query. kNotFound if it has another history.
  Task<Result<Buffer>> query_previous_copy(pb::QueryCopy query);

  // The two steps of run_with_files, for a caller that is cancelled only at shutdown.
  Task<Semaphore::Reservation> acquire_shared_access() { return access_.acquire(); }
  template <typename Function, typename T = std::invoke_result_t<Function&, CopyFiles&>>
  Task<T> run_with_access(Function function) {
    CO_RETURN_IF_ERROR(check_ready());
    co_return co_await run_job(context_.runtime,
                               [function = std::move(function), files = files_]() mutable { return function(*files); });
  }

 private:
  static constexpr uint64_t kExclusiveAccess = uint64_t{1} << 32;

  struct Contents {
    pb::StoredCopyState state;
    std::shared_ptr<CopyFiles> files;  // nullptr if the store is blank.
    bool has_previous_copy = false;
    pb::SnapshotSource unfinished_snapshot;
    std::shared_ptr<SnapshotReceiver> snapshot_receiver;
    std::string open_error;
    pb::CopyProgress intact_progress;
  };

  template <typename Function, typename T = std::invoke_result_t<Function&, CopyFiles&>>
  Task<T> run_shared_job(Function function) {
    const auto access = co_await acquire_shared_access();
    co_return co_await run_with_access(std::move(function));
  }

  // Releases the open files, runs `load` in a job with exclusive access, and adopts its result.
  Task<Status> replace_contents(std::function<Result<Contents>(FileSystem&)> load);
  Task<Status> run_replacement(std::function<Result<Contents>(FileSystem&)> load);
  Task<Status> run_snapshot_job(std::function<Status(SnapshotReceiver&)> function);
  Task<Status> run_truncation(StreamPosition last);
  Task<Status> invalidate_previous_copy();
  Task<> remove_previous_copy();
  Task<Result<Buffer>> run_previous_copy_query(pb::QueryCopy query);
  // A failure of `change` closes the store.
  Task<Status> change_overlays(std::function<Status(CopyFiles&)> change);
  Task<Status> run_overlay_change(std::function<Status(CopyFiles&)> change);
  Task<> write_batches();
  // A snapshot is not compacted before its end, so one with a base or several rounds may fit only if it restarts.
  bool must_restart_snapshot() const;
  void load_tail();
  bool is_only_member() const;
  void update_sector_masking();
  void record_disk_error(const Error& error);
  Status close_on_error(Status status);

  CopyContext& context_;
  const std::string directory_;
  std::optional<Error> failure_ = Error{ErrorCode::kUnavailable, "the copy is being opened"};
  MonotonicTime next_error_event_time_;
  std::optional<Error> damage_;
  std::string open_error_;
  pb::CopyProgress intact_progress_;
  int io_error_count_ = 0;  // Of the errors in close succession.
  MonotonicTime io_error_time_;
  bool lacks_revert_target_ = false;
  pb::StoredCopyState state_;
  bool has_previous_copy_ = false;
  std::shared_ptr<CopyFiles> files_;
  pb::SnapshotSource unfinished_snapshot_;
  bool may_snapshot_have_garbage_ = true;
  std::shared_ptr<SnapshotReceiver> snapshot_receiver_;

  pb::StreamSummary tail_;
  std::vector<Batch> queued_batches_;
  std::optional<MonotonicTime> append_start_time_;  // Set while write_batches runs.
  Status append_status_;
  MonotonicTime append_end_time_;
  StreamPosition durable_position_;
  Gsn durable_gsn_;
  Gsn committed_gsn_;
  std::map<std::string, StreamPosition> held_positions_;  // By backup.
  uint64_t overlay_version_ = 0;
  std::map<std::string, uint64_t> committed_image_versions_;
  ConnectionTable connections_;

  Semaphore previous_copy_mutex_;
  Semaphore access_{kExclusiveAccess};  // One unit is shared access.
  TaskScope tasks_;
};

}  // namespace tidemark
