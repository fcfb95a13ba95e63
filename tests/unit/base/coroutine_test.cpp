#include <gmock/gmock.h>

#include "base/synchronization.h"
#include "base/task_scope.h"

namespace tidemark {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

void run_ready_tasks() { ReadyQueue::get_current().run_ready_tasks(); }

Task<int> return_value(int value) { co_return value; }

Task<int> sum_sequentially(int count) {
  int sum = 0;
  for (int index = 0; index < count; ++index) sum += co_await return_value(1);
  co_return sum;
}

// The frame holds a copy of `token` while it exists.
Task<int> wait_holding_token(Promise<int> promise, [[maybe_unused]] std::shared_ptr<int> token) {
  co_return co_await promise.wait_for_value();
}

Task<> record_after_signal(Signal& signal, std::vector<int>& events, int event) {
  co_await signal.wait();
  events.push_back(event);
}

Task<> hold_units(Semaphore& semaphore, uint64_t units, std::vector<uint64_t>& acquired_units, Signal& release) {
  const Semaphore::Reservation reservation = co_await semaphore.acquire(units);
  acquired_units.push_back(units);
  co_await release.wait();
}

TEST(TaskTest, SynchronousCompletionsDoNotGrowTheStack) {
  std::optional<int> result;
  TaskScope scope;
  scope.spawn(detail::store_result(sum_sequentially(1'000'000), result));
  EXPECT_EQ(result, 1'000'000);
  EXPECT_TRUE(scope.is_empty());
}

TEST(TaskScopeTest, CancellationDestroysNestedFramesAndDropsTheirWakeups) {
  const auto token = std::make_shared<int>();
  const Promise<int> promise;
  std::optional<int> result;
  TaskScope scope;
  scope.spawn(detail::store_result(wait_holding_token(promise, token), result));
  EXPECT_EQ(token.use_count(), 2);
  promise.set_value(1);
  scope.cancel_all();
  run_ready_tasks();
  EXPECT_EQ(token.use_count(), 1);
  EXPECT_EQ(result, std::nullopt);
}

TEST(TaskScopeTest, WaitForAllKeepsTheOrderOfItsArguments) {
  const Promise<int> promise;
  std::vector<Task<int>> tasks;
  tasks.push_back(promise.wait_for_value());
  tasks.push_back(return_value(2));
  std::optional<std::vector<int>> results;
  TaskScope scope;
  scope.spawn(detail::store_result(wait_for_all(std::move(tasks)), results));
  run_ready_tasks();
  EXPECT_FALSE(results);
  promise.set_value(1);
  run_ready_tasks();
  EXPECT_THAT(*results, ElementsAre(1, 2));
}

TEST(TaskScopeTest, WaitForFirstCancelsTheSlowerTask) {
  const auto token = std::make_shared<int>();
  const Promise<int> fast;
  std::optional<int> result;
  TaskScope scope;
  scope.spawn(detail::store_result(wait_for_first(wait_holding_token({}, token), fast.wait_for_value()), result));
  fast.set_value(7);
  fast.set_value(8);
  run_ready_tasks();
  EXPECT_EQ(result, 7);
  EXPECT_EQ(token.use_count(), 1);
}

TEST(SignalTest, ResumesWaitersInOrderAndNeverInline) {
  Signal signal;
  std::vector<int> events;
  TaskScope scope;
  scope.spawn(record_after_signal(signal, events, 1));
  scope.spawn(record_after_signal(signal, events, 2));
  signal.notify_all();
  scope.spawn(record_after_signal(signal, events, 3));
  EXPECT_THAT(events, IsEmpty());
  run_ready_tasks();
  EXPECT_THAT(events, ElementsAre(1, 2));
}

TEST(SemaphoreTest, GrantsInArrivalOrderAndClampsToCapacity) {
  Semaphore semaphore(10);
  Signal release;
  std::vector<uint64_t> acquired_units;
  TaskScope scope;
  for (const uint64_t units : {6, 100, 1}) scope.spawn(hold_units(semaphore, units, acquired_units, release));
  EXPECT_FALSE(semaphore.try_acquire(1));
  release.notify_all();
  run_ready_tasks();
  EXPECT_THAT(acquired_units, ElementsAre(6, 100));
  release.notify_all();
  run_ready_tasks();
  EXPECT_THAT(acquired_units, ElementsAre(6, 100, 1));
}

TEST(SemaphoreTest, CancelledWaiterUnblocksItsSuccessor) {
  Semaphore semaphore(10);
  Signal release;
  std::vector<uint64_t> acquired_units;
  TaskScope scope;
  TaskScope cancelled_scope;
  scope.spawn(hold_units(semaphore, 6, acquired_units, release));
  cancelled_scope.spawn(hold_units(semaphore, 8, acquired_units, release));
  scope.spawn(hold_units(semaphore, 4, acquired_units, release));
  cancelled_scope.cancel_all();
  run_ready_tasks();
  EXPECT_THAT(acquired_units, ElementsAre(6, 4));
}

}  // namespace
}  // namespace tidemark
