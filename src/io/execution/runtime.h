// Everything that protocol code may use of the outside world: clocks, randomness, timers, worker threads, disk and
// network. One thread at a time runs all coroutines and callbacks of a Runtime, and only that thread may call it.
#pragma once

#include <functional>
#include <memory>
#include <type_traits>

#include "base/release.h"
#include "base/synchronization.h"
#include "base/task_scope.h"
#include "base/time.h"
#include "io/files/file_system.h"
#include "io/network/network.h"

namespace tidemark {

class ClusterVersion;

using Callback = std::move_only_function<void()>;
// `blocked_time` is zero unless the job waited for a millisecond or more. Preemption does not count.
using InlineJobCompletion = std::move_only_function<void(Duration blocked_time)>;

// Cancels its callback on destruction, which is allowed inside the callback.
class Timer {
 public:
  virtual ~Timer() = default;
};

// An event that may be only microseconds away, and whose latency a client sees.
enum class ExpectedEvent : uint8_t { kClientRequest, kGrant, kGrantRequest };

class Runtime {
 public:
  explicit Runtime(const Release& release = get_release());
  virtual ~Runtime() = default;

  virtual MonotonicTime get_monotonic_time() = 0;
  // Thread-safe.
  virtual WallTime get_wall_time() = 0;
  virtual uint64_t generate_random() = 0;

  // A zero `delay` runs `callback` after the I/O events that are ready now.
  [[nodiscard]] virtual std::unique_ptr<Timer> start_timer(Duration delay, Callback callback) = 0;

  // Thread-safe. Runs `callback` on the runtime's thread, in a later turn.
  virtual void post_callback(Callback callback) = 0;

  // Runs `job` on a worker thread, then `on_complete` on the runtime's thread. Jobs run concurrently, in any order.
  virtual void submit_job(Callback job, Callback on_complete) = 0;

  // Like submit_job, for a short job that a client waits for. Its thread preempts the other workers.
  virtual void submit_foreground_job(Callback job, Callback on_complete) {
    submit_job(std::move(job), std::move(on_complete));
  }
  // Like submit_job, for a job that usually takes less time than two thread switches but may block without limit. It
  // runs on the runtime's thread after the timers with zero delay. If it blocks, another thread continues the runtime.
  virtual void submit_inline_job(Callback job, InlineJobCompletion on_complete) = 0;

  // The same for a job that takes longer than waking a thread. While is_saturated, it runs on another thread.
  virtual void submit_offloadable_job(Callback job, InlineJobCompletion on_complete) {
    submit_inline_job(std::move(job), std::move(on_complete));
  }
  // Whether the recent work of the runtime's thread, with its offloaded jobs, would use most of a core.
  virtual bool is_saturated() { return false; }

  // Counts the replies to clients, from whose rate is_latency_bound follows.
  virtual void record_client_replies(size_t /*reply_count*/) {}
  // Whether to spend CPU time on a lower latency, which holds while that raises the clients' request rate.
  virtual bool is_latency_bound() { return true; }
  // A hint that replaces the previous one. While is_latency_bound, the thread may briefly poll instead of sleeping,
  // which saves its wakeup.
  virtual void expect_event(ExpectedEvent /*event*/) {}

  // Outlives every job.
  virtual FileSystem& get_file_system() = 0;
  virtual Network& get_network() = 0;
  ClusterVersion& get_cluster_version() { return *cluster_version_; }

 private:
  std::shared_ptr<ClusterVersion> cluster_version_;
};

// The same hint for the event loop of the calling thread, if it has one. The caller knows that the latency matters.
void expect_event_on_current_thread(ExpectedEvent event);

Task<> sleep_for(Runtime& runtime, Duration delay);

// Returns when `signal` is notified or `timeout` has elapsed.
Task<> wait_for_signal(Runtime& runtime, Signal& signal, Duration timeout);

// Waits until `predicate` holds, evaluating it after each notification. Returns false if `timeout` elapses first.
Task<bool> wait_until(Runtime& runtime, Signal& signal, Duration timeout, std::function<bool()> predicate);

// Runs `function` on a worker thread and returns its non-void result. Cancellation does not stop the job, so
// `function` must own what it uses: capture values and shared_ptrs, never `this` or locals by reference.
// `executor` is a Runtime or a DeviceJobQueue.
template <typename Executor, typename Function, typename T = std::invoke_result_t<Function&>>
Task<T> run_job(Executor& executor, Function function) {
  const Promise<T> promise;
  auto result = std::make_shared<std::optional<T>>();
  executor.submit_job([function = std::move(function), result]() mutable { result->emplace(function()); },
                      [promise, result] { promise.set_value(std::move(**result)); });
  co_return co_await promise.wait_for_value();
}

// Cancels `task` and returns kTimeout when it takes longer than `timeout`.
template <typename T>
Task<Result<T>> run_with_timeout(Runtime& runtime, Duration timeout, Task<Result<T>> task) {
  const Promise<Result<T>> promise;
  TaskScope scope;
  scope.spawn(detail::fulfill_promise(std::move(task), promise));
  const auto timer = runtime.start_timer(timeout, [promise, timeout] {
    promise.set_value(make_error(ErrorCode::kTimeout, "no result within timeout_ms={}", timeout / 1ms));
  });
  co_return co_await promise.wait_for_value();
}

}  // namespace tidemark
