#include "base/ready_queue.h"

namespace tidemark {

ReadyQueue& ReadyQueue::get_current() {
  static thread_local ReadyQueue queue;
  return queue;
}

void ReadyQueue::append(WaiterList& waiters) { ready_.splice(ready_.end(), waiters); }

void ReadyQueue::run_ready_tasks() {
  while (!ready_.empty()) {
    const std::coroutine_handle<> handle = ready_.front().handle;
    ready_.pop_front();
    handle.resume();
  }
}

}  // namespace tidemark
