// Runs the disk jobs that clients wait for on the runtime's thread, while they take less time than passing them to a
// worker thread and back.
#pragma once

#include <memory>

#include "io/execution/runtime.h"

namespace tidemark {

// Call it at each step of a commit that a client waits for. While such steps are frequent, the runtime's thread then
// polls for the next one, which saves its wakeup; see journal/commit-latency.md.
inline void expect_commit_step() { expect_event_on_current_thread(ExpectedEvent::kGrantRequest); }

// An executor for run_job; see Runtime::submit_foreground_job.
struct ForegroundWorkers {
  void submit_job(Callback job, Callback on_complete) const {
    runtime.submit_foreground_job(std::move(job), std::move(on_complete));
  }

  Runtime& runtime;
};

// An executor for run_job, for jobs of one kind. Its jobs still run after its destruction.
class ShortJobRunner {
 public:
  explicit ShortJobRunner(Runtime& runtime) : runtime_(runtime) {}

  // See Runtime::submit_job.
  void submit_job(Callback job, Callback on_complete);

 private:
  Runtime& runtime_;
  // The time that running the recent jobs inline has saved, or would have saved.
  std::shared_ptr<Duration> balance_ = std::make_shared<Duration>();
};

}  // namespace tidemark
