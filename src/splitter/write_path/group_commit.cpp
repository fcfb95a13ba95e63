#include "splitter/write_path/group_commit.h"

namespace tidemark::splitter {

uint64_t GroupCommit::request_round() {
  const uint64_t round = started_round_ + 1;
  requested_round_ = round;
  if (started_round_ - finished_round_ < concurrency_ && !is_waiting_for_start_) tasks_.spawn(run_requested_rounds());
  return round;
}

Task<Status> GroupCommit::wait_for_round(uint64_t round) {
  while (finished_round_ < round) co_await round_finished_.wait();
  if (successful_round_ < round) co_return std::unexpected(last_error_);
  co_return Status();
}

Task<> GroupCommit::run_requested_rounds() {
  while (started_round_ < requested_round_ && !is_waiting_for_start_) {
    if (wait_for_start_) {
      is_waiting_for_start_ = true;
      co_await wait_for_start_();
      is_waiting_for_start_ = false;
    }
    const uint64_t round = ++started_round_;
    const Status status = co_await operation_();
    while (finished_round_ + 1 < round) co_await round_finished_.wait();
    finished_round_ = round;
    if (status) {
      successful_round_ = finished_round_;
    } else {
      last_error_ = status.error();
    }
    round_finished_.notify_all();
  }
}

}  // namespace tidemark::splitter
