// Bounds the threads that one device's jobs occupy, so that a hung device delays no other job.
#pragma once

#include "io/execution/runtime.h"

namespace tidemark {

// An executor for run_job. Its jobs count as blocked for their whole duration. They still run after its destruction.
class DeviceJobQueue {
 public:
  static constexpr size_t kMaximumRunningCount = 32;

  explicit DeviceJobQueue(Runtime& runtime);

  // See Runtime::submit_job. Jobs start in the order of their submission.
  void submit_job(Callback job, Callback on_complete);

 private:
  class State;

  std::shared_ptr<State> state_;
};

}  // namespace tidemark
