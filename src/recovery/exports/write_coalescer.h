// Combines the writes that a connection has received together into one request to the primary, so that they share its
// deduplication, its forwarding and its place in a batch.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/buffer.h"
#include "base/extent.h"
#include "base/task_scope.h"

namespace tidemark {

struct CoalescedWrites {
  std::vector<Extent> extents;
  BufferChain data;  // One buffer per extent, or none for zeros.
};

class WriteCoalescer {
 public:
  using Executor = std::function<Task<Status>(CoalescedWrites)>;

  explicit WriteCoalescer(Executor execute) : execute_(std::move(execute)) {}

  // It waits for no further write. The first write of a request executes it, so its cancellation fails the others.
  Task<Status> write(uint64_t offset, Buffer data);

 private:
  struct Request {
    CoalescedWrites writes;
    uint64_t total_bytes = 0;
    bool has_started = false;
    Status status;
    Signal finished;
  };

  Task<Status> execute_request(std::shared_ptr<Request> request);

  Executor execute_;
  std::weak_ptr<Request> newest_request_;
};

}  // namespace tidemark
