// Runs short jobs on an event loop's own thread, and keeps the loop running if one of them blocks.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <optional>
#include <thread>

#include "io/execution/runtime.h"
#include "io/execution/saturation_detector.h"

namespace tidemark {

class EventLoop;
class WorkerPool;

// Jobs run between the loop's handlers, while no coroutine is running or ready. A standby thread checks on them
// periodically. If it finds the same job twice, it runs the loop until that job returns, and sends the other jobs to
// the workers meanwhile. Only one thread runs the loop at a time. journal/hung-storage.md compares the alternatives.
class InlineJobRunner {
 public:
  InlineJobRunner(EventLoop& loop, WorkerPool& workers) : loop_(loop), workers_(workers) {}
  ~InlineJobRunner();

  // See Runtime.
  void submit_job(Callback job, InlineJobCompletion on_complete);
  void submit_offloadable_job(Callback job, InlineJobCompletion on_complete);
  bool is_saturated();

 private:
  using Clock = std::chrono::steady_clock;

  struct Job {
    Callback function;
    InlineJobCompletion on_complete;
  };

  bool start_standby_thread();
  void run_queued_jobs();
  void run_job(Job job);
  void submit_to_workers(Job job);
  // Thread-safe. Returns how long `function` was blocked.
  Duration run_and_measure(Callback function);

  void run_standby_thread();
  void run_loop_as_standby();
  void reclaim_loop();

  EventLoop& loop_;
  WorkerPool& workers_;

  // Used by the thread that runs the loop.
  std::deque<Job> jobs_;
  bool is_run_scheduled_ = false;
  bool is_loop_on_own_thread_ = true;
  SaturationDetector saturation_detector_;
  // Of the offloadable jobs.
  uint64_t submitted_job_count_ = 0;
  uint64_t overlapping_job_count_ = 0;
  uint64_t unfinished_job_count_ = 0;

  // Incremented when a job starts, and again when it ends or the standby thread takes the loop. Odd during a job.
  std::atomic<uint64_t> job_serial_ = 0;
  std::atomic<Clock::rep> offloaded_tick_count_ = 0;  // The CPU time of the offloaded jobs.
  std::atomic<bool> is_standby_parked_ = false;
  std::atomic<Clock::time_point> block_counting_end_time_{};

  std::mutex mutex_;  // Guards the members below.
  std::condition_variable changed_;
  bool is_loop_released_ = false;
  bool is_stopping_ = false;
  std::thread standby_thread_;
};

}  // namespace tidemark
