// Lets a stream record without the recovery site after a clean restart of the splitter, and carries its uncommitted
// batches across that restart; see docs/internals/spill.md.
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

  // The last stop has left no uncommitted batch, so the next epoch may be opened without a replay.
  bool was_drained() const;
  // If the volumes are bound to an intact backlog, which may be empty, makes the writer record in `epoch` without
  // sending, and returns true. Otherwise it deletes the backlog. `lacks_volume`: the writer does not have all of the
  // stream's volumes.
  Task<bool> resume_recording(uint64_t epoch, bool lacks_volume);
  void clear_bindings();
  // Commits the stored batches, opens the writer's epoch, and lets the writer send. After an error, the writer has sent
  // nothing, and must stop recording.
  Task<Status> replay_epochs(EpochOpener open_epoch);
  // Deletes the stored batches, and marks the blocks that they would have made current.
  void release_batches();
  // Makes replay_epochs fail.
  void discard_spill(const Error& cause);
  uint64_t get_spilled_bytes() const;

  // For a clean stop. The stream's background work must have ended. `close_epoch` is called in the same turn.
  Task<Status> store_batches(std::function<void()> close_epoch);

 private:
  bool resume_drained_stream(uint64_t epoch);
  Status check_manifest(const pb::BacklogManifest& manifest, uint64_t epoch) const;
  void adopt_backlog(BacklogCatalog::Backlog backlog, uint64_t epoch);
  Task<Status> send_epochs(EpochOpener open_epoch);
  Task<Status> send_batches(BatchQueue& queue, Duration round_trip);
  Status check_continuity(const pb::OpenEpoch::Reply& reply, uint64_t epoch);
  Task<Status> compare_provisional_volumes(StreamPosition position);
  Task<> release_held_writes(EpochOpener open_epoch);
  Task<Status> wait_for_spill_failure();
  pb::BacklogManifest build_manifest() const;

  HostContext& host_;
  StreamWriter& writer_;
  Checkpointer& checkpointer_;
  GrantPipeline& pipeline_;
  const SendHorizon& send_horizon_;
  // The epochs before the writer's, ascending. The recovery site has opened the first one.
  std::deque<std::shared_ptr<BatchQueue>> queues_;
  // The marks of the last stop, for the volumes whose writes are all in `queues_`.
  std::vector<std::pair<StreamVolume*, ExtentSet>> covered_marks_;
};

}  // namespace tidemark::splitter
