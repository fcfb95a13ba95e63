#include "base/task_scope.h"

namespace tidemark {

// A coroutine that starts at once, is linked into its scope while it lives, and frees itself when it finishes.
struct TaskScope::RootTask {
  struct promise_type {
    promise_type(TaskScope& owner, Task<>& /*task*/) : scope(owner) {
      entry.handle = std::coroutine_handle<promise_type>::from_promise(*this);
      scope.tasks_.push_front(entry);
    }
    ~promise_type() {
      entry.unlink();
      if (scope.tasks_.empty()) scope.emptied_.notify_all();
    }

    RootTask get_return_object() { return {}; }
    std::suspend_never initial_suspend() noexcept { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    [[noreturn]] void unhandled_exception() { std::terminate(); }

    TaskScope& scope;
    Waiter entry;
  };
};

TaskScope::RootTask TaskScope::run_task(TaskScope& /*scope*/, Task<> task) { co_await std::move(task); }

void TaskScope::spawn(Task<> task) { run_task(*this, std::move(task)); }

void TaskScope::cancel_all() {
  while (!tasks_.empty()) {
    const std::coroutine_handle<> handle = tasks_.front().handle;
    handle.destroy();
  }
}

Task<> TaskScope::wait_until_empty() {
  while (!tasks_.empty()) co_await emptied_.wait();
}

}  // namespace tidemark
