// One of a host's streams: its volumes, its epoch at the recovery site, and its background work.
#pragma once

#include "splitter/resync/resynchronizer.h"
#include "splitter/resync/verifier.h"
#include "splitter/shipping/stored_backlog.h"
#include "splitter/volume_state/absent_volumes.h"
#include "splitter/volume_state/checkpointer.h"

namespace tidemark::splitter {

// Returns the copy of `record` that a volume stores, whose size does not depend on the number of restored volumes.
pb::GroupRecord make_volume_record(pb::GroupRecord record, VolumeId volume_id);

class Stream {
 public:
  // Both are called from a task of the stream.
  struct Callbacks {
    // The recovery site has opened `epoch`, and the stream records in it.
    std::function<void(uint64_t epoch)> on_epoch_recorded;
    // The stream cannot continue in its epoch; `newest_epoch` is the recovery site's. Handle it in a later turn.
    std::function<void(uint64_t newest_epoch, bool is_joining)> on_epoch_superseded;
  };

  Stream(HostContext& host, StreamWriter::Dependencies dependencies, Callbacks callbacks, StreamId stream_id,
         const pb::GroupRecord& record);

  StreamId get_id() const { return writer_.get_stream_id(); }
  StreamWriter& get_writer() { return writer_; }
  Checkpointer& get_checkpointer() { return checkpointer_; }
  Verifier& get_verifier() { return verifier_; }
  // For operations that use the stream and must end with it.
  TaskScope& get_tasks() { return tasks_; }

  // The volume's state names this stream. Its marked regions will be compared.
  void add_volume(LocalVolume& volume);
  // The stream covers no point until add_volume has replaced the volume.
  void detach_volume(StreamVolume& member);
  // Protects, grows and releases volumes in memory, as `spec` says. kUnavailable if it must be repeated later.
  // See pb::Restore for `reclaimed_volume_id`.
  Task<Status> apply_spec(const pb::StreamSpec& spec, const pb::GroupRecord& record, VolumeId reclaimed_volume_id);
  Task<Status> grow_volume(StreamVolume& member, uint64_t size_bytes);
  // Serves the volumes that have finished a rollback, if `spec` says that it has succeeded. `spec` is null for a stream
  // that no specification has any more. Its volumes equal the rollback's target, and no `volume accept` can follow.
  void confirm_rollback(const pb::StreamSpec* spec);
  // The volumes become unprotected, and their waiting writes are acknowledged.
  void release_volumes();
  // `record` must be durable. `keeps_range_open` is that of pb::Restore.
  void apply_settings(const pb::GroupRecord& record, bool is_paused, bool is_suspended, bool keeps_range_open = false);
  // Resyncs a suspended stream until every block is committed. kUnavailable if the epoch ends first.
  Task<Status> resync_restored_blocks();

  // Opens `epoch` in the background, and then records writes. The stream instead keeps its current epoch if that is at
  // least `minimum_epoch`, which is not 0, and it has not requested a new one.
  void open_epoch(uint64_t epoch, uint64_t minimum_epoch);
  // The stream sends it before it opens a later epoch.
  void set_detached_coverage(const pb::DetachedCoverage& coverage);
  // Repeats the checks of the current epoch, if the stream can record now.
  void retry_blocked_epoch();
  void close_epoch();
  // Like close_epoch, but it leaves the uncommitted batches in the spill for the next process, if possible.
  Task<Status> store_backlog();
  // Replaces the spilled batches, and those after them, with a resync.
  void discard_spill(const Error& cause);
  uint64_t get_spilled_bytes() const { return backlog_.get_spilled_bytes() + writer_.get_spilled_bytes(); }
  // Requests a new epoch, which fences the batches in flight and checks every volume again.
  void replace_epoch();
  // The stream records, or the epoch's checks have blocked it.
  bool has_checked_epoch() const { return writer_.is_recording() || is_blocked_; }
  // The epoch has fenced the older ones, and the stream records nothing because of find_recording_error.
  bool is_blocked() const { return is_blocked_; }
  bool has_missing_volume() const { return !missing_volumes_.empty(); }
  bool lacks_volume(const std::string& name) const { return missing_volumes_.contains(name); }
  // Why the stream cannot record all of its volumes, or an empty string.
  std::string find_recording_error() const;

  // The summary against which the volumes were last checked.
  const pb::StreamSummary& get_checked_summary() const { return checked_reply_.summary(); }
  // Waits for the recovery site.
  Task<pb::StreamSummary> fetch_summary();

  pb::HostReport::Stream build_report();

 private:
  struct OpenedEpoch {
    pb::OpenEpoch::Reply reply;
    Duration round_trip;
  };

  void release_volume(StreamVolume& member);
  void cancel_repairs();
  void refuse_partly_overwritten_volumes();
  void note_asynchronous_recording();
  void update_resynchronizer();
  std::string describe_pending_check() const;
  pb::StreamState get_state() const;

  void request_epoch_after(uint64_t newest_epoch);
  Task<> run_epoch();
  // Waits for the recovery site, and never fails.
  Task<Result<OpenedEpoch>> request_epoch();
  bool may_record_locally() const;
  // Fails once the stream should record without waiting for request_epoch.
  Task<Result<OpenedEpoch>> wait_for_local_recording();
  Task<> replay_backlog();
  void handle_recording_start();
  Task<> compare_in_background();
  Task<> clear_cache_loss_after_commit();
  void stop_recording();
  Task<pb::OpenEpoch::Reply> call_open_epoch(uint64_t epoch);
  Status check_specified_sizes();
  Task<Status> start_recording(pb::OpenEpoch::Reply reply, Duration round_trip);
  Task<Status> load_absent_volumes(pb::StreamSummary summary);
  std::vector<VolumeId> list_absent_volume_ids() const;
  bool may_record_incompletely() const;
  bool has_history_change() const;
  bool can_record() const;
  Task<Status> store_absent_volumes(pb::AbsenceRecord record);
  // Uses up the epoch.
  Task<Status> withdraw_points();
  void adopt_history(StreamVolume& member, const pb::OpenEpoch::Reply& reply);

  HostContext& host_;
  GrantPipeline& pipeline_;
  Callbacks callbacks_;
  StreamWriter writer_;
  bool has_spec_ = false;
  bool was_activated_ = false;  // The host has been a standby of the group.

  bool is_initializing_ = false;
  bool is_blocked_ = false;
  bool needs_new_epoch_ = false;
  bool is_resyncing_restore_ = false;
  bool may_have_sent_restored_blocks_ = false;          // No range opens until the restore ends.
  std::map<std::string, std::string> missing_volumes_;  // From the name to the cause.
  // The specified sizes of the volumes that are larger, because the specification is from a backup.
  std::map<VolumeId, uint64_t> outdated_size_bytes_;
  std::string problem_;
  uint64_t epoch_ = 0;
  uint32_t session_revision_ = 0;  // 0 in asynchronous mode.
  std::vector<VolumeId> assigned_volume_ids_;
  pb::OpenEpoch::Reply checked_reply_;
  pb::DetachedCoverage detached_coverage_;
  AbsentVolumes absent_volumes_;
  Semaphore absence_mutex_;
  Checkpointer checkpointer_;
  StoredBacklog backlog_;
  std::optional<Resynchronizer> resynchronizer_;
  Verifier verifier_{host_, writer_};
  TaskScope epoch_tasks_;
  TaskScope tasks_;
};

}  // namespace tidemark::splitter
