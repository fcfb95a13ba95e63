// The per-thread queue of coroutines that are ready to resume.
#pragma once

#include <boost/intrusive/list.hpp>
#include <coroutine>

namespace tidemark {

// A suspended coroutine in a wait list or in the ready queue. It lives in the coroutine's frame and unlinks itself when
// that is destroyed.
struct Waiter : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  std::coroutine_handle<> handle;
};

using WaiterList = boost::intrusive::list<Waiter, boost::intrusive::constant_time_size<false>>;

// Notifications never resume a coroutine inline; they append it here, and the event loop calls run_ready_tasks.
class ReadyQueue {
 public:
  static ReadyQueue& get_current();

  // Moves every element of `waiters` to the queue.
  void append(WaiterList& waiters);

  // Resumes coroutines until the queue is empty.
  void run_ready_tasks();

 private:
  WaiterList ready_;
};

}  // namespace tidemark
