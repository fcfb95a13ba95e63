// Event loops on threads of their own, of which only as many are in use as their load needs.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "base/result.h"
#include "io/execution/event_loop.h"

namespace tidemark {

// Returns the thread count for a load of `busy_thread_count`, with hysteresis.
size_t compute_active_thread_count(size_t current_count, double busy_thread_count, double maximum_utilization);

// Thread-safe. On few threads, connections share wakeups, polling and the CPU's cache; see journal/host-path-cpu.md.
// Threads start on demand. Destruction runs the callbacks that were posted before, and those that they post.
class IoThreadPool {
 public:
  // It uses a further thread when their mean share of busy time exceeds `maximum_utilization`.
  IoThreadPool(size_t thread_limit, double maximum_utilization, void (*configure_thread)());
  ~IoThreadPool();

  // Starts the first thread, unless it runs. It fails at a limit of threads or descriptors.
  Status start_first_thread();
  // Requires the first thread. Returns the loop on which the user with `user_index` should run now. Users have
  // consecutive indexes, and call this regularly while they are busy.
  EventLoop& select_loop(size_t user_index);

 private:
  using Clock = EventLoop::Clock;
  class IoThread;

  // Requires the mutex.
  Status start_thread(size_t index);
  void update_active_count(Clock::time_point now);

  const double maximum_utilization_;
  void (*const configure_thread_)();
  std::vector<std::unique_ptr<IoThread>> threads_;  // The size is fixed. The first active_count_ have started.
  std::atomic<size_t> active_count_ = 0;
  std::atomic<Clock::time_point> update_time_{};
  std::mutex mutex_;                   // Serializes the updates.
  Clock::duration total_busy_time_{};  // At update_time_.
};

}  // namespace tidemark
