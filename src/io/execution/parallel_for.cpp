#include "io/execution/parallel_for.h"

#include <atomic>
#include <latch>
#include <memory>
#include <vector>

#include "io/execution/worker_pool.h"

namespace tidemark {
namespace {

constexpr size_t kMaximumHelperCount = 7;

// A helper can start after run_in_parallel has returned. It then claims no index, and does not use `function`.
struct ParallelLoop {
  ParallelLoop(size_t count, const std::function<Status(size_t)>& loop_body)
      : function(loop_body), statuses(count), pending_calls(static_cast<ptrdiff_t>(count)) {}

  void run_unclaimed_calls() {
    for (size_t index = next_index++; index < statuses.size(); index = next_index++) {
      statuses[index] = function(index);
      pending_calls.count_down();
    }
  }

  const std::function<Status(size_t)>& function;
  std::vector<Status> statuses;
  std::atomic<size_t> next_index = 0;
  std::latch pending_calls;
};

}  // namespace

Status run_in_parallel(size_t count, const std::function<Status(size_t)>& function) {
  WorkerPool* const pool = WorkerPool::find_current();
  if (pool == nullptr || count <= 1) {
    for (size_t index = 0; index < count; ++index) RETURN_IF_ERROR(function(index));
    return {};
  }
  const auto loop = std::make_shared<ParallelLoop>(count, function);
  for (size_t helper = 0; helper < std::min(count - 1, kMaximumHelperCount); ++helper) {
    pool->submit_job([loop] { loop->run_unclaimed_calls(); });
  }
  loop->run_unclaimed_calls();
  loop->pending_calls.wait();
  for (const Status& status : loop->statuses) RETURN_IF_ERROR(status);
  return {};
}

}  // namespace tidemark
