// The writer of a child stream, which runs on its primary copy.
#pragma once

#include <deque>
#include <vector>

#include "recovery/exports/volume_write.h"
#include "recovery/witness/commit_recorder.h"

namespace tidemark {

// Returns an epoch of a child stream that follows `last_epoch`.
uint64_t generate_child_epoch(Runtime& runtime, uint64_t view, uint64_t last_epoch);

// Lives for one view. Nothing orders a child's writes against those of other streams, so it assigns its own GSNs, whose
// term is its epoch. It opens that epoch at the first write, so the position of a stream that is only read stays.
class ChildWriter {
 public:
  ChildWriter(const HostedCopy& copy, CopyStore& store, Replicator& replicator, CommitRecorder& recorder);

  // Returns when `writes` are committed in one batch, and recorded. It has no timeout; after an error they will not be
  // appended.
  Task<Status> write_all(std::vector<VolumeWrite> writes);

 private:
  Task<> run();
  Task<> wait_for_redundancy();
  Task<Status> open_epoch();
  Task<Status> wait_for_room();
  Task<Status> append_requests(const std::vector<WriteRequest>& requests);

  const HostedCopy& copy_;
  CopyStore& store_;
  Replicator& replicator_;
  CommitRecorder& recorder_;
  StreamPosition position_;  // Of this writer's last batch.
  uint64_t last_index_ = 0;
  std::deque<WriteRequest> queue_;
  Signal request_added_;
  Semaphore batch_slots_;
  TaskScope tasks_;
};

}  // namespace tidemark
