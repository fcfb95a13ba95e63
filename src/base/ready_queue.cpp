#include "base/ready_queue.h"

namespace tidemark {

ReadyQueue& ReadyQueue::get_current() {
  static thread_local ReadyQueue queue;
  return queue;
}

void ReadyQueue::append(WaiterList& waiters) {
  if (waiters.empty()) return;
  const bool needs_scheduling = ready_.empty() && !is_running_;
  ready_.splice(ready_.end(), waiters);
  if (needs_scheduling && schedule_callback_) schedule_callback_();
}

void ReadyQueue::run_ready_tasks() {
  is_running_ = true;
  while (!ready_.empty()) {
    const std::coroutine_handle<> handle = ready_.front().handle;
    ready_.pop_front();
    handle.resume();
  }
  is_running_ = false;
}

}  // namespace tidemark
