// Executes each block write once, however often and in whichever views its request is delivered.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "recovery/witness/commit_recorder.h"

namespace tidemark {

// Lives for one view. The writers record each write in the connection table when they apply it.
class WriteDeduplicator {
 public:
  WriteDeduplicator(Runtime& runtime, const ConnectionTable& table, Replicator& replicator, CommitRecorder& recorder)
      : runtime_(runtime), table_(table), replicator_(replicator), recorder_(recorder) {}

  // Starts `write` unless the request is running or applied, and returns the request's result. After kHandlerTimeout it
  // returns kUnavailable and the write continues. kConflict if the connection is revoked.
  Task<Status> execute_once(const pb::AccessVolume& request, Task<Status> write);

 private:
  using WriteId = std::pair<uint64_t, uint64_t>;  // The connection and the request.
  struct Execution {
    std::optional<Status> result;
    Signal finished;
  };

  Task<> run_write(WriteId write_id, Task<Status> write);

  Runtime& runtime_;
  const ConnectionTable& table_;
  Replicator& replicator_;
  CommitRecorder& recorder_;
  std::map<WriteId, std::shared_ptr<Execution>> running_writes_;
  TaskScope tasks_;
};

// Returns the change that records the write of `request` as applied, without its position.
pb::ConnectionChange make_write_record(const pb::AccessVolume& request);

}  // namespace tidemark
