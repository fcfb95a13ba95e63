// The disk state of one copy, as seen from the runtime's thread.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "protocol/stream_summary.h"
#include "recovery/backfill/snapshot_receiver.h"
#include "recovery/copy/hosted_copy.h"
#include "recovery/exports/connection_table.h"
#include "recovery/storage/copy_files.h"
#include "recovery/storage/short_job_runner.h"

namespace tidemark {

// Runs the blocking calls as jobs. An operation keeps its lock until its job ends, even if its caller is cancelled, so
// a new role calls `drain` before it inspects the store.
//
// The store is closed (at first, and after a failed write), blank (open, without usable data) or ready.
class CopyStore {
 public:
  CopyStore(HostedCopy& copy, std::string directory);

  const std::string& get_directory() const { return directory_; }
  bool is_closed() const { return failure_.has_value(); }
  bool is_ready() const { return !failure_ && files_; }
  // Also data that is unusable, or kept as the previous copy.
  bool has_data() const { return files_ || has_previous_copy_ || !open_error_.empty(); }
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
  // Fails if the copy has a generation or a view that the mirror lacks, or is superseded.
  Status check_mirror_is_recent() const;
  // Whether `site recover` has continued the stream without this copy. It must then stay unchanged.
  bool is_superseded() const;
  // Waits for the queued batches and all operations in progress.
  Task<Status> drain();
  // Deletes all data and leaves the store blank.
  Task<Status> erase();
  // Appends `suffix` to the directory's name instead.
  Task<Status> abandon(std::string suffix);
  // Leaves the store blank for a rebuild. If there is room, the old data is kept as the *previous copy*, to which
  // `open` returns until `discard_previous_copy`. Returns the snapshot's resume token.
  Task<Result<std::string>> begin_snapshot(SnapshotBase base);
  // Empty unless the store is blank, and has received part of a snapshot.
  const pb::SnapshotSource& get_unfinished_snapshot() const { return unfinished_snapshot_; }
  bool has_previous_copy() const { return has_previous_copy_; }
  Task<Status> discard_previous_copy();
  // These two fill a blank store. Without chunks, the result is an empty stream. `source` may be empty if an earlier
  // one covers `chunk`.
  Task<Status> write_snapshot_chunk(pb::SnapshotSource source, Buffer chunk);
  Task<Status> finish_creation(uint64_t history_id);

  // For these four, see backfill/copy_suffix.h.
  bool is_suffix() const;
  // Fills a blank store with a suffix of `base` that continues `start`.
  Task<Status> create_suffix(uint64_t history_id, pb::StreamSummary start, const CopyStore& base);
  // `base` is ready, or has received a snapshot that reaches this suffix.
  Task<Status> attach_base(CopyStore& base);
  // Takes the directory of the complete `suffix`, which becomes blank. This store is closed until its next `open`.
  Task<Status> replace_with(CopyStore& suffix);
  // In CopyResources::copy_space_needs.
  StreamId get_space_key() const { return is_suffix() ? ~copy_.identity.stream_id : copy_.identity.stream_id; }

  // Validates `batch` and queues it for the next group commit. Notifies `log_changed` when it is durable.
  Status append(Batch batch);
  // For the batches of another copy, which `payload` has with these sizes. kNoSpace if the disk is full.
  Status append_encoded(std::span<const uint32_t> batch_sizes, Buffer payload);
  Task<Status> wait_for_appends();
  Task<Status> truncate(StreamPosition last);
  // It changes whenever the log is replaced or truncated.
  uint64_t get_log_version() const { return log_version_; }
  // Includes the queued batches.
  const pb::StreamSummary& get_tail() const { return tail_; }
  StreamPosition get_tail_position() const { return from_proto(tail_.position()); }
  pb::StreamSummary copy_tail_suffix() { return copy_summary_suffix(tail_, kMaximumGsn); }
  // Whether this is a child stream without records. Its first write waits for its backups.
  bool is_unwritten_child() const { return copy_.is_child() && from_proto(tail_.highest_gsn()).is_zero(); }
  void trim_tail(Gsn trim_point);
  StreamPosition get_durable_position() const { return durable_position_; }
  // Fails while an append or the DiskProbe has exceeded kDiskWriteTimeout.
  Status check_writable() const;
  // The result of the last append, for kDiskWriteTimeout. It outlasts the reopening that follows a failure.
  Status get_recent_append_status() const;
  // The time since the last append ended, or 0 while one is running.
  Duration get_append_idle_duration() const { return append_start_time_ ? 0us : copy_.get_time() - append_end_time_; }
  Duration get_write_latency() const { return copy_.resources.disk_latency.get_sustained_latency(copy_.get_time()); }

  // The highest GSN that is known to be committed and is durable here. It bounds trimming.
  Gsn get_committed_gsn() const { return std::min(committed_gsn_, durable_gsn_); }
  void set_committed_gsn(Gsn gsn);
  // A recent summary of the log that is known to be committed, so that every member has its batches.
  std::optional<pb::StreamSummary> get_committed_sample() const;
  Gsn get_trim_point() const { return std::min(copy_.retention.get_trim_cut(), get_committed_gsn()); }

  // Records durably that the copy held everything that was committed in `view`.
  Task<Status> persist_state(uint64_t view);
  pb::CopyProgress get_progress() const;
  ConnectionTable& get_connections() { return connections_; }

  bool has_repair_request() const;
  bool has_index_damage() const { return is_ready() && files_->get_journal().has_index_damage(); }
  // Damage that the other copies cannot repair; cleared by `erase`.
  const std::optional<Error>& get_damage() const { return damage_; }
  void mark_damaged(Error error);
  // Like mark_damaged, for damage in the journal's damage log. A later repair or trim may still remove that.
  void mark_repair_failed(Error error);
  // Call it once the damage log is empty. It does not undo mark_damaged.
  void clear_repair_failure();
  // Whether I/O errors have kept closing the store, or failing its transfers. A rebuild ends that.
  bool has_unreadable_sectors() const;
  // For a read of the batches after `after` that has found corruption. Returns the GSN to which the log must be trimmed
  // to pass it, or zero if the damage is of a kind that a repair or a loss marker ends.
  Gsn find_unreadable_log_gsn(StreamPosition after) const;
  bool needs_rebuild() const { return damage_ || lacks_revert_target_ || has_unreadable_sectors(); }
  void close(Error error);
  // Closes the store, so that another member takes over. The only member stays open, because a reopening could lose the
  // index of its newest segments.
  void handle_read_error(Error error);
  // Must follow each change of the in-sync set.
  void update_sector_masking();

  // Runs `function(CopyFiles&)` in a job, concurrently with appends and other such functions. It returns a Result and
  // must own what it uses.
  template <typename Function, typename T = std::invoke_result_t<Function&, CopyFiles&>>
  Task<T> run_with_files(Function function) {
    co_return co_await run_in_scope(tasks_, run_shared_job(std::move(function)));
  }
  Task<Result<Buffer>> run_query(pb::QueryCopy query);
  // Runs `function(FileSystem&, directory)` in a job, with the directory of the previous copy, or else that of a copy
  // with an open error. kUnavailable if there is neither. Such jobs run one at a time.
  template <typename Function, typename T = std::invoke_result_t<Function&, FileSystem&, const std::string&>>
  Task<T> run_with_unopened_copy(Function function) {
    co_return co_await run_in_scope(tasks_, run_unopened_copy_job<T>(std::move(function)));
  }

  // The two steps of run_with_files, for a caller that is cancelled only at shutdown.
  Task<Semaphore::Reservation> acquire_shared_access() { return access_.acquire(); }
  template <typename Function, typename T = std::invoke_result_t<Function&, CopyFiles&>>
  Task<T> run_with_access(Function function) {
    CO_RETURN_IF_ERROR(check_ready());
    co_return co_await run_job(copy_.runtime,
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

  template <typename T, typename Function>
  Task<T> run_unopened_copy_job(Function function) {
    const auto access = co_await acquire_shared_access();
    const auto lock = co_await previous_copy_mutex_.acquire();
    CO_ASSIGN_OR_RETURN(const std::string directory, find_unopened_directory());
    co_return co_await run_job(
        copy_.runtime, [&file_system = copy_.runtime.get_file_system(), directory, function = std::move(function)] {
          return function(file_system, directory);
        });
  }

  // Releases the open files, runs `load` in a job with exclusive access, and adopts its result.
  Task<Status> replace_contents(std::function<Result<Contents>(FileSystem&)> load);
  Task<Status> run_replacement(std::function<Result<Contents>(FileSystem&)> load);
  Task<Status> run_snapshot_job(std::function<Status(SnapshotReceiver&)> function);
  Task<Status> run_attachment(CopyStore& base);
  Task<Status> run_truncation(StreamPosition last);
  Task<Status> invalidate_previous_copy();
  Task<> remove_previous_copy();
  Result<std::string> find_unopened_directory() const;
  // A failure closes the store.
  Task<Status> write_state(pb::StoredCopyState state);
  Task<> write_batches();
  Task<Status> write_to_journal(std::vector<Batch> batches, uint64_t total_bytes);
  // A snapshot is not compacted before its end, so one with a base or several rounds may fit only if it restarts.
  bool must_restart_snapshot() const;
  // The epochs of a child stream belong to no generation.
  uint32_t get_stored_generation() const { return copy_.is_child() ? 0 : get_generation(durable_position_.epoch); }
  void load_tail();
  bool is_only_member() const;
  void record_disk_error(const Error& error);
  Status close_on_error(Status status);

  HostedCopy& copy_;
  const std::string directory_;
  std::optional<Error> failure_ = Error{ErrorCode::kUnavailable, "the copy is being opened"};
  MonotonicTime next_error_event_time_;
  std::optional<Error> damage_;
  bool is_damage_permanent_ = false;  // Valid while `damage_` is set.
  std::string open_error_;
  pb::CopyProgress intact_progress_;
  int io_error_count_ = 0;  // Of the errors in close succession.
  MonotonicTime io_error_time_;
  bool lacks_revert_target_ = false;  // It cannot append a batch that reverts to an image which it has trimmed.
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
  // These two have only their last range.
  std::optional<pb::StreamSummary> committed_sample_;
  std::optional<pb::StreamSummary> uncommitted_sample_;
  MonotonicTime next_sample_time_;
  uint64_t log_version_ = 0;
  ConnectionTable connections_;

  Semaphore previous_copy_mutex_;
  Semaphore access_{kExclusiveAccess};  // One unit is shared access.
  ShortJobRunner small_appends_{copy_.runtime};
  TaskScope tasks_;
};

}  // namespace tidemark
