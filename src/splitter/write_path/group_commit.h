// Shares one run of an operation, such as fdatasync, among all callers that asked before it began.
#pragma once

#include <functional>

#include "base/task_scope.h"

namespace tidemark::splitter {

// At most `concurrency` rounds run at a time, and they finish in order. Destruction cancels them.
class GroupCommit {
 public:
  // If `wait_for_start` is set, each round begins when that returns, and includes the requests that arrive meanwhile.
  explicit GroupCommit(std::function<Task<Status>()> operation, uint64_t concurrency = 1,
                       std::function<Task<>()> wait_for_start = {})
      : operation_(std::move(operation)), wait_for_start_(std::move(wait_for_start)), concurrency_(concurrency) {}

  // Returns the number of a round that begins no earlier than this call.
  uint64_t request_round();
  // Succeeds if that round or a later one has succeeded.
  Task<Status> wait_for_round(uint64_t round);
  Task<Status> run_round() { return wait_for_round(request_round()); }
  Task<Status> wait_for_started_round() { return wait_for_round(started_round_); }

 private:
  Task<> run_requested_rounds();

  std::function<Task<Status>()> operation_;
  std::function<Task<>()> wait_for_start_;
  const uint64_t concurrency_;
  bool is_waiting_for_start_ = false;
  uint64_t requested_round_ = 0;
  uint64_t started_round_ = 0;
  uint64_t finished_round_ = 0;
  uint64_t successful_round_ = 0;
  Error last_error_;
  Signal round_finished_;
  TaskScope tasks_;
};

}  // namespace tidemark::splitter
