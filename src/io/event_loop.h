// One thread's I/O events, timers and coroutines. Private to src/io, because it includes Asio.
#pragma once

#include <array>
#include <atomic>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>

#include "io/polling_budget.h"
#include "io/runtime.h"

namespace tidemark {

// Only `post` and get_busy_time are thread-safe.
class EventLoop {
 public:
  using Clock = std::chrono::steady_clock;

  EventLoop();
  ~EventLoop();

  // Runs handlers, and after each one the coroutines that it made ready, until `is_done` is set.
  void run_until(const bool& is_done);
  // Runs `callback` on the loop's thread, after the callbacks posted before it.
  void post(Callback callback);
  std::unique_ptr<Timer> start_timer(Duration delay, Callback callback);
  // Runs `callback` after the timers with zero delay, outside every handler and while no coroutine is ready. Another
  // thread may therefore call run_until during it. At most one callback may be pending.
  void run_between_handlers(Callback callback);
  // See Runtime.
  void expect_event(ExpectedEvent event) { polling_budget_ = &polling_budgets_.at(std::to_underlying(event)); }

  // The total time for which its coroutines have run.
  Clock::duration get_busy_time() const { return busy_time_.load(std::memory_order_relaxed); }
  boost::asio::io_context& get_context() { return context_; }

 private:
  using AutoUnlink = boost::intrusive::link_mode<boost::intrusive::auto_unlink>;
  using UncountedSize = boost::intrusive::constant_time_size<false>;

  struct DelayedTimer : Timer, boost::intrusive::set_base_hook<AutoUnlink> {
    bool operator<(const DelayedTimer& other) const { return deadline < other.deadline; }

    Clock::time_point deadline;
    Callback callback;
  };
  struct ImmediateTimer : Timer, boost::intrusive::list_base_hook<AutoUnlink> {
    Callback callback;
  };
  using ImmediateTimerList = boost::intrusive::list<ImmediateTimer, UncountedSize>;

  // Returns whether it ran a handler before the polling ended.
  bool poll_for_handler();
  void arm_system_timer(Clock::time_point deadline);
  void run_expired_timers();
  void schedule_immediate_timers();
  void run_immediate_timers();

  boost::asio::io_context context_{1};
  boost::asio::executor_work_guard<boost::asio::io_context::executor_type> work_guard_;
  // All delayed timers share one system timer, which stays armed when they are cancelled. Most timers are timeouts that
  // never expire, and so they cost no system call.
  boost::asio::steady_timer system_timer_;
  Clock::time_point armed_deadline_ = Clock::time_point::max();
  boost::intrusive::multiset<DelayedTimer, UncountedSize> delayed_timers_;
  ImmediateTimerList immediate_timers_;
  bool are_immediate_timers_scheduled_ = false;
  Callback pending_callback_;  // Of run_between_handlers. It becomes due when the immediate timers have run.
  Callback due_callback_;
  std::array<PollingBudget, 3> polling_budgets_;  // By ExpectedEvent.
  PollingBudget* polling_budget_ = nullptr;       // Null while no event is expected.
  std::atomic<Clock::duration> busy_time_{};
};

}  // namespace tidemark
