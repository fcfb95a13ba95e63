// Executes each block write once, however often its request is delivered.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "io/runtime.h"
#include "recovery/copy.pb.h"

namespace tidemark {

// A delayed duplicate would otherwise overwrite a later write. It keeps one entry per client process, plus the writes
// that the client has not yet reported as finished.
class WriteDeduplicator {
 public:
  explicit WriteDeduplicator(Runtime& runtime) : runtime_(runtime) {}

  // Starts `write` unless the request is running or has succeeded, and returns the request's result. After `timeout`
  // it returns kUnavailable and the write continues.
  Task<Status> execute_once(const pb::AccessVolume& request, Task<Status> write, Duration timeout);

 private:
  struct Execution {
    std::optional<Status> result;
    Signal finished;
  };
  struct Client {
    uint64_t lowest_pending_request_id = 0;
    std::map<uint64_t, std::shared_ptr<Execution>> executions;
  };

  static Task<> run_write(std::shared_ptr<Execution> execution, Task<Status> write);

  Runtime& runtime_;
  std::map<uint64_t, Client> clients_;
  TaskScope tasks_;
};

}  // namespace tidemark
