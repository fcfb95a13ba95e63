#include "io/execution/inline_job_runner.h"

#include <system_error>

#include "io/execution/event_loop.h"
#include "io/execution/thread_priority.h"
#include "io/execution/worker_pool.h"

namespace tidemark {
namespace {

// A blocked job stalls the loop for one to two intervals.
constexpr Duration kCheckInterval = 5ms;
// A shorter job does not count as blocked.
constexpr Duration kBlockingTime = 1ms;
// A preempted job is slow too. Telling it from a blocked one costs a system call per job, so that is done only for this
// long after a slow job.
constexpr Duration kBlockCountingPeriod = 1s;

std::chrono::nanoseconds get_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

int64_t count_thread_blocks() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nvcsw;
}

}  // namespace

InlineJobRunner::~InlineJobRunner() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  changed_.notify_all();
  if (standby_thread_.joinable()) standby_thread_.join();
}

void InlineJobRunner::submit_job(Callback job, InlineJobCompletion on_complete) {
  if (!is_loop_on_own_thread_ || !start_standby_thread())
    return submit_to_workers({std::move(job), std::move(on_complete)});
  jobs_.push_back({std::move(job), std::move(on_complete)});
  if (!std::exchange(is_run_scheduled_, true)) loop_.run_between_handlers([this] { run_queued_jobs(); });
}

void InlineJobRunner::submit_offloadable_job(Callback job, InlineJobCompletion on_complete) {
  ++submitted_job_count_;
  if (unfinished_job_count_++ > 0) ++overlapping_job_count_;
  on_complete = [this, complete = std::move(on_complete)](Duration blocked_time) mutable {
    --unfinished_job_count_;
    complete(blocked_time);
  };
  if (!is_saturated()) return submit_job(std::move(job), std::move(on_complete));
  Callback measured_job = [this, job = std::move(job)]() mutable {
    const Clock::duration start_time = get_thread_cpu_time();
    job();
    offloaded_tick_count_ += (get_thread_cpu_time() - start_time).count();
  };
  submit_to_workers({std::move(measured_job), std::move(on_complete)});
}

bool InlineJobRunner::is_saturated() {
  if (const Clock::time_point now = Clock::now(); is_loop_on_own_thread_ && saturation_detector_.needs_sample(now)) {
    saturation_detector_.add_sample({now, loop_.get_busy_time(), get_thread_cpu_time(),
                                     Clock::duration(offloaded_tick_count_), submitted_job_count_,
                                     overlapping_job_count_});
  }
  return saturation_detector_.is_saturated();
}

bool InlineJobRunner::start_standby_thread() {
  if (standby_thread_.joinable()) return true;
  try {
    standby_thread_ = std::thread([this] { run_standby_thread(); });
  } catch (const std::system_error&) {
    return false;
  }
  return true;
}

// The jobs that the completions submit wait for the next turn, so that they cannot starve the loop.
void InlineJobRunner::run_queued_jobs() {
  is_run_scheduled_ = false;
  for (size_t job_count = jobs_.size(); job_count > 0 && !jobs_.empty(); --job_count) {
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    run_job(std::move(job));
    ReadyQueue::get_current().run_ready_tasks();
  }
}

void InlineJobRunner::run_job(Job job) {
  uint64_t serial = ++job_serial_;
  if (is_standby_parked_) {
    const std::lock_guard lock(mutex_);
    is_standby_parked_ = false;
    changed_.notify_all();
  }
  const Duration blocked_time = run_and_measure(std::move(job.function));
  if (!job_serial_.compare_exchange_strong(serial, serial + 1)) reclaim_loop();
  job.on_complete(blocked_time);
}

void InlineJobRunner::submit_to_workers(Job job) {
  workers_.submit_job([this, job = std::move(job)]() mutable {
    const Duration blocked_time = run_and_measure(std::move(job.function));
    loop_.post([on_complete = std::move(job.on_complete), blocked_time]() mutable { on_complete(blocked_time); });
  });
}

Duration InlineJobRunner::run_and_measure(Callback function) {
  const WorkerPool::BlockingRegion region;
  const Clock::time_point start_time = Clock::now();
  std::optional<int64_t> initial_block_count;
  if (start_time < block_counting_end_time_.load()) initial_block_count = count_thread_blocks();
  std::exchange(function, nullptr)();
  const Clock::time_point end_time = Clock::now();
  if (end_time - start_time < kBlockingTime) return 0us;
  block_counting_end_time_ = end_time + kBlockCountingPeriod;
  // It may only have been preempted, so its duration says nothing about the device.
  if (!initial_block_count) return kBlockingTime;
  if (initial_block_count == count_thread_blocks()) return 0us;
  return std::chrono::duration_cast<Duration>(end_time - start_time);
}

void InlineJobRunner::run_standby_thread() {
  pthread_setname_np(pthread_self(), "standby");
  configure_foreground_thread();
  std::unique_lock lock(mutex_);
  uint64_t previous_serial = 0;
  while (!changed_.wait_for(lock, kCheckInterval, [this] { return is_stopping_; })) {
    uint64_t serial = job_serial_;
    if (serial != std::exchange(previous_serial, serial)) continue;
    if (serial % 2 == 0) {
      is_standby_parked_ = true;
      changed_.wait(lock, [&] { return job_serial_ != serial || is_stopping_; });
      previous_serial = job_serial_;
    } else if (job_serial_.compare_exchange_strong(serial, serial + 1)) {
      lock.unlock();
      run_loop_as_standby();
      lock.lock();
      is_loop_released_ = true;
      changed_.notify_all();
    }
  }
}

void InlineJobRunner::run_loop_as_standby() {
  is_loop_on_own_thread_ = false;
  for (Job& job : std::exchange(jobs_, {})) submit_to_workers(std::move(job));
  loop_.run_until(is_loop_on_own_thread_);
}

void InlineJobRunner::reclaim_loop() {
  loop_.post([this] { is_loop_on_own_thread_ = true; });
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return is_loop_released_; });
  is_loop_released_ = false;
}

}  // namespace tidemark
