#include "io/execution/worker_pool.h"

#include <system_error>

#include "io/execution/polling_budget.h"
#include "io/execution/thread_priority.h"

namespace tidemark {
namespace {

thread_local WorkerPool* current_pool = nullptr;
thread_local int region_depth = 0;

}  // namespace

WorkerPool::BlockingRegion::BlockingRegion() {
  if (current_pool == nullptr || region_depth++ > 0) return;
  std::unique_lock lock(current_pool->mutex_);
  --current_pool->running_count_;
  current_pool->wake_worker_if_needed(lock);
}

WorkerPool::BlockingRegion::~BlockingRegion() {
  if (current_pool == nullptr || --region_depth > 0) return;
  const std::lock_guard lock(current_pool->mutex_);
  ++current_pool->running_count_;
}

WorkerPool::~WorkerPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  for (Worker& worker : workers_) worker.wakeup.notify_one();
  for (Worker& worker : workers_) worker.thread.join();
}

WorkerPool* WorkerPool::find_current() { return current_pool; }

void WorkerPool::submit_job(Callback job) {
  std::unique_lock lock(mutex_);
  jobs_.push_back(std::move(job));
  wake_worker_if_needed(lock);
}

void WorkerPool::wake_worker_if_needed(std::unique_lock<std::mutex>& lock) {
  const bool has_spare_worker = !idle_workers_.empty() || workers_.size() < thread_limit_;
  if (jobs_.empty() || is_wakeup_in_flight_ || is_stopping_ || running_count_ >= concurrency_ || !has_spare_worker) {
    lock.unlock();
    return;
  }
  if (idle_workers_.empty()) {
    start_worker();
    lock.unlock();
    return;
  }
  is_wakeup_in_flight_ = true;
  ++running_count_;
  Worker& worker = *idle_workers_.back();
  idle_workers_.pop_back();
  worker.is_idle = false;
  lock.unlock();
  worker.wakeup.notify_one();
}

// At the system's limit of threads or memory, the queued jobs wait for the existing workers.
void WorkerPool::start_worker() {
  Worker& worker = workers_.emplace_back();
  try {
    worker.thread = std::thread([this, &worker] { run_worker(worker); });
  } catch (const std::system_error& error) {
    workers_.pop_back();
    TIDEMARK_CHECK(!workers_.empty(), "cannot start the first worker thread: {}", error.what());
    return;
  }
  is_wakeup_in_flight_ = true;
  ++running_count_;
}

void WorkerPool::run_worker(Worker& worker) {
  if (priority_ == Priority::kBackground) {
    configure_background_thread("worker");
  } else {
    pthread_setname_np(pthread_self(), "foreground");
    configure_foreground_thread();
  }
  current_pool = this;
  PollingBudget polling_budget = create_handoff_polling_budget();
  std::unique_lock lock(mutex_);
  while (!is_stopping_) {
    is_wakeup_in_flight_ = false;
    while (!jobs_.empty() && !is_stopping_ && running_count_ <= concurrency_) {
      Callback job = std::move(jobs_.front());
      jobs_.pop_front();
      wake_worker_if_needed(lock);
      std::exchange(job, nullptr)();
      lock.lock();
    }
    --running_count_;
    worker.is_idle = true;
    idle_workers_.push_back(&worker);
    if (priority_ == Priority::kForeground) {
      lock.unlock();
      polling_budget.poll_until(PollingBudget::Clock::now(), [&worker] { return !worker.is_idle; });
      lock.lock();
    }
    worker.wakeup.wait(lock, [&] { return !worker.is_idle || is_stopping_; });
  }
}

}  // namespace tidemark
