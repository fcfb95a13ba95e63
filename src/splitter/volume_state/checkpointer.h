// Keeps the state files of a stream's volumes current: it retires marks and renews the old-disk evidence.
#pragma once

#include <map>

#include "splitter/write_path/stream_writer.h"

namespace tidemark::splitter {

// It runs from construction to destruction.
class Checkpointer {
 public:
  Checkpointer(HostContext& host, StreamWriter& writer);

  // Stores a counter above `minimum`, the writer's and every volume's in all states, and then has the writer send it.
  Task<Status> advance_state_counter(uint64_t minimum);
  // Copies the writer's committed position to the states in memory.
  void update_committed_position();
  // For a stop: ends the background work, and leaves only the backlog marked. The writer must not be recording.
  // After a cancellation, each checkpoint continues in its volume's tasks.
  Task<Status> run_final_checkpoints();

 private:
  Task<> renew_evidence_after_writes();
  Task<> renew_evidence_after_flushes();
  Task<> advance_counter_after_flushes();
  Task<Status> renew_evidence(std::vector<StreamVolume*> members, bool is_idle);
  Task<> run_checkpoints();
  Task<> run_logged_checkpoint(StreamVolume& member);
  Task<Status> run_checkpoint(StreamVolume& member);
  Task<> retire_committed_extents();
  bool has_every_record() const { return writer_.is_recording() && writer_.is_clean() && !writer_.is_suspended(); }

  HostContext& host_;
  StreamWriter& writer_;
  std::map<VolumeId, TaskScope> checkpoints_;
  TaskScope tasks_;
};

// Stores the states of `members` concurrently.
Task<Status> store_states(const std::vector<StreamVolume*>& members);

}  // namespace tidemark::splitter
