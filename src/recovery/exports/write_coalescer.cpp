#include "recovery/exports/write_coalescer.h"

#include "base/units.h"

namespace tidemark {
namespace {

constexpr uint64_t kMaximumCoalescedBytes = 256 * kKibibyte;
constexpr size_t kMaximumCoalescedWriteCount = 256;

// Resumes after the coroutines that are ready now, and before the next I/O event.
struct ReadyQueueYield : std::suspend_always {
  void await_suspend(std::coroutine_handle<> handle) {
    waiter.handle = handle;
    WaiterList waiters;
    waiters.push_back(waiter);
    ReadyQueue::get_current().append(waiters);
  }

  Waiter waiter;
};

}  // namespace

Task<Status> WriteCoalescer::write(uint64_t offset, Buffer data) {
  std::shared_ptr<Request> request = newest_request_.lock();
  const bool is_first = !request || request->has_started ||
                        request->total_bytes + data.size() > kMaximumCoalescedBytes ||
                        request->writes.extents.size() == kMaximumCoalescedWriteCount;
  if (is_first) newest_request_ = request = std::make_shared<Request>();
  request->total_bytes += data.size();
  request->writes.extents.push_back({offset, data.size()});
  request->writes.data.push_back(std::move(data));
  if (is_first) co_return co_await execute_request(std::move(request));
  co_await request->finished.wait();
  co_return request->status;
}

Task<Status> WriteCoalescer::execute_request(std::shared_ptr<Request> request) {
  std::optional<Status> status;
  const ScopeExit finish_request([&] {
    request->has_started = true;
    request->status = status ? *status : make_error(ErrorCode::kIoError, "a concurrent write was cancelled");
    request->finished.notify_all();
  });
  co_await ReadyQueueYield();
  request->has_started = true;
  status = co_await execute_(std::move(request->writes));
  co_return *status;
}

}  // namespace tidemark
