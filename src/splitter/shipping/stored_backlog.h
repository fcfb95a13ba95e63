// Lets a stream record before the recovery site has opened its epoch, and carries its uncommitted batches across a
// clean restart of the splitter; see docs/internals/spill.md.
#pragma once

#include "splitter/volume_state/checkpointer.h"

namespace tidemark::splitter {

// The next process records in a new epoch at once, but opens it only after the stored batches have committed in theirs.
// No process continues another one's epoch, so a position has one content, even if a snapshot of the host is started.
class StoredBacklog {
 public:
  // Waits for the recovery site.
  using EpochOpener = std::function<Task<pb::OpenEpoch::Reply>(uint64_t epoch)>;

  StoredBacklog(HostContext& host, StreamWriter& writer, Checkpointer& checkpointer, GrantPipeline& pipeline,
                const SendHorizon& send_horizon)
      : host_(host), writer_(writer), checkpointer_(checkpointer), pipeline_(pipeline), send_horizon_(send_horizon) {}

  // If the volumes are bound to an intact backlog, makes the writer record in `epoch` without sending, and returns
  // true. Otherwise it deletes the backlog. `lacks_volume`: the writer does not have all of the stream's volumes.
  Task<bool> resume_recording(uint64_t epoch, bool lacks_volume);
  // These two do the same without a backlog. The writer must have all of the stream's volumes.
  bool may_record_locally(uint64_t epoch) const;
  void start_local_recording(uint64_t epoch);
  void clear_bindings();
  // Commits the stored batches, opens the writer's epoch, lets the writer send, and returns that epoch's reply. After
  // an error, the writer has sent nothing, and must stop recording.
  Task<Result<pb::OpenEpoch::Reply>> replay_epochs(EpochOpener open_epoch);
  // Deletes the stored batches, and marks the blocks that they would have made current.
  void release_batches();
  // Makes replay_epochs fail.
  void discard_spill(const Error& cause);
  uint64_t get_spilled_bytes() const;

  // For a clean stop. The stream's background work must have ended. `close_epoch` is called in the same turn.
  Task<Status> store_batches(std::function<void()> close_epoch);

 private:
  Status check_manifest(const pb::BacklogManifest& manifest, uint64_t epoch) const;
  void adopt_backlog(BacklogCatalog::Backlog backlog, uint64_t epoch);
  Task<Result<pb::OpenEpoch::Reply>> send_epochs(EpochOpener open_epoch);
  Task<Status> send_batches(BatchQueue& queue, Duration round_trip);
  Status check_continuity(const pb::OpenEpoch::Reply& reply, uint64_t epoch);
  Task<Status> compare_provisional_volumes(StreamPosition position);
  Task<> release_held_writes(EpochOpener open_epoch);
  Task<Result<pb::OpenEpoch::Reply>> wait_for_spill_failure();
  Gsn get_first_gsn() const { return first_gsn_.is_zero() ? writer_.get_first_gsn() : first_gsn_; }
  pb::BacklogManifest build_manifest() const;

  HostContext& host_;
  StreamWriter& writer_;
  Checkpointer& checkpointer_;
  GrantPipeline& pipeline_;
  const SendHorizon& send_horizon_;
  // The epochs before the writer's, ascending. The recovery site has opened the first one.
  std::deque<std::shared_ptr<BatchQueue>> queues_;
  // See pb::BacklogManifest. They apply to `queues_`.
  bool has_unknown_start_ = false;
  Gsn first_gsn_;
  // The marks of the last stop, for the volumes whose writes are all in `queues_`.
  std::vector<std::pair<StreamVolume*, ExtentSet>> covered_marks_;
};

}  // namespace tidemark::splitter
