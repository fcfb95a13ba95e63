// Ownership of concurrent tasks.
#pragma once

#include <boost/intrusive/list.hpp>
#include <optional>
#include <vector>

#include "base/result.h"
#include "base/scope_exit.h"
#include "base/synchronization.h"
#include "base/task.h"

namespace tidemark {

// Runs tasks concurrently and cancels them on destruction. Declare it after the members that its tasks use.
class TaskScope {
 public:
  TaskScope() = default;
  TaskScope(const TaskScope&) = delete;
  ~TaskScope() { cancel_all(); }

  // Runs `task` inline until its first suspension.
  void spawn(Task<> task);
  // Must not be called from one of this scope's tasks.
  void cancel_all();
  bool is_empty() const { return tasks_.empty(); }
  Task<> wait_until_empty();

 private:
  struct RootTask;

  static RootTask run_task(TaskScope& scope, Task<> task);

  WaiterList tasks_;
  Signal emptied_;
};

namespace detail {

template <typename T>
Task<> store_result(Task<T> task, std::optional<T>& result) {
  result.emplace(co_await std::move(task));
}

template <typename T>
Task<> fulfill_promise(Task<T> task, Promise<T> promise) {
  promise.set_value(co_await std::move(task));
}

template <typename T>
Task<> fulfill_promise_or_report_cancellation(Task<Result<T>> task, Promise<Result<T>> promise) {
  const ScopeExit report_cancellation([&promise] {
    if (!promise.has_value()) promise.set_value(make_error(ErrorCode::kUnavailable, "the operation was interrupted"));
  });
  promise.set_value(co_await std::move(task));
}

}  // namespace detail

// Runs `task` in `scope` and returns its result, or kUnavailable if the scope cancels it. Cancelling the caller does
// not cancel `task`. This is how a caller uses an object that may be destroyed during the call. Await the result at
// once.
template <typename T>
Task<Result<T>> run_in_scope(TaskScope& scope, Task<Result<T>> task) {
  const Promise<Result<T>> promise;
  scope.spawn(detail::fulfill_promise_or_report_cancellation(std::move(task), promise));
  return promise.wait_for_value();
}

// Runs `tasks` concurrently and returns their results in the same order.
template <typename T>
Task<std::vector<T>> wait_for_all(std::vector<Task<T>> tasks) {
  std::vector<std::optional<T>> slots(tasks.size());
  TaskScope scope;
  for (size_t index = 0; index < tasks.size(); ++index) {
    scope.spawn(detail::store_result(std::move(tasks[index]), slots[index]));
  }
  co_await scope.wait_until_empty();
  std::vector<T> results;
  results.reserve(slots.size());
  for (std::optional<T>& slot : slots) results.push_back(std::move(*slot));
  co_return results;
}

// Returns the result of the task that finishes first, and cancels the other.
template <typename T>
Task<T> wait_for_first(Task<T> first, Task<T> second) {
  const Promise<T> promise;
  TaskScope scope;
  scope.spawn(detail::fulfill_promise(std::move(first), promise));
  if (!promise.has_value()) scope.spawn(detail::fulfill_promise(std::move(second), promise));
  co_return co_await promise.wait_for_value();
}

}  // namespace tidemark
