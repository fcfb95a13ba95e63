#include "io/execution/parallel_for.h"

#include <gtest/gtest.h>

#include <future>
#include <latch>

#include "io/execution/worker_pool.h"

namespace tidemark {
namespace {

Status run_in_pool(size_t thread_count, size_t count, const std::function<Status(size_t)>& function) {
  std::promise<Status> status;
  WorkerPool pool(thread_count, thread_count);
  pool.submit_job([&] { status.set_value(run_in_parallel(count, function)); });
  return status.get_future().get();
}

TEST(ParallelForTest, CallsRunConcurrently) {
  std::latch started_calls(4);
  EXPECT_TRUE(run_in_pool(4, 4, [&](size_t) {
    started_calls.arrive_and_wait();
    return Status();
  }));
}

TEST(ParallelForTest, CallsEachIndexOnceAndReturnsTheLowestError) {
  for (const size_t thread_count : {1, 4}) {
    std::vector<int> call_counts(1000);
    const Status status = run_in_pool(thread_count, call_counts.size(), [&](size_t index) -> Status {
      ++call_counts[index];
      if (index % 100 != 42) return {};
      return make_error(ErrorCode::kIoError, "index={}", index);
    });
    EXPECT_EQ(call_counts, std::vector<int>(1000, 1));
    EXPECT_EQ(status.error().message, "index=42");
  }
}

}  // namespace
}  // namespace tidemark
