// The threads that run jobs.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <list>
#include <mutex>
#include <thread>
#include <vector>

#include "io/execution/runtime.h"

namespace tidemark {

// Thread-safe. Threads start on demand. Destruction waits for running jobs and drops queued ones.
//
// Waking a thread is expensive, so at most one wakeup is in flight: a worker that finds more jobs behind its own wakes
// the next one.
class WorkerPool {
 public:
  // Declares that the current job waits for a device, which lets another job start. Regions may nest, and have
  // no effect on other threads.
  class BlockingRegion {
   public:
    BlockingRegion();
    BlockingRegion(const BlockingRegion&) = delete;
    ~BlockingRegion();
  };

  // See thread_priority.h.
  enum class Priority : uint8_t { kBackground, kForeground };

  // `concurrency` limits the jobs that run outside a BlockingRegion, and `thread_limit` all running jobs.
  WorkerPool(size_t concurrency, size_t thread_limit, Priority priority = Priority::kBackground)
      : concurrency_(concurrency), thread_limit_(thread_limit), priority_(priority) {}
  ~WorkerPool();

  // Returns nullptr unless the calling thread is a worker.
  static WorkerPool* find_current();
  void submit_job(Callback job);

 private:
  struct Worker {
    std::condition_variable wakeup;
    std::atomic<bool> is_idle = false;  // Also read without the mutex.
    std::thread thread;
  };

  // Releases `lock`.
  void wake_worker_if_needed(std::unique_lock<std::mutex>& lock);
  // Requires the mutex.
  void start_worker();
  void run_worker(Worker& worker);

  const size_t concurrency_;
  const size_t thread_limit_;
  const Priority priority_;
  std::mutex mutex_;
  std::deque<Callback> jobs_;
  std::list<Worker> workers_;
  std::vector<Worker*> idle_workers_;  // A stack: the last one has the warmest cache.
  size_t running_count_ = 0;           // Workers that are neither idle nor in a BlockingRegion.
  bool is_wakeup_in_flight_ = false;
  bool is_stopping_ = false;
};

}  // namespace tidemark
