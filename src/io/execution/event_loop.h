// One thread's I/O events, timers and coroutines. Private to src/io.
#pragma once

#include <sys/epoll.h>

#include <array>
#include <atomic>
#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <deque>
#include <mutex>

#include "io/execution/polling_budget.h"
#include "io/execution/runtime.h"
#include "io/files/file_descriptor.h"

namespace tidemark {

// Only `post` and get_busy_time are thread-safe. It uses epoll directly, because Asio makes a further system call for
// each wait; see journal/host-threads.md.
class EventLoop {
 public:
  using Clock = std::chrono::steady_clock;

  // Waits for the readiness of one descriptor, which must outlive it. Until its first wait, it does not use the loop.
  class Watch {
   public:
    Watch(EventLoop& loop, int descriptor) : loop_(loop), descriptor_(descriptor) {}
    Watch(const Watch&) = delete;
    ~Watch() { set_events(0); }

    // Unregisters EPOLLIN, EPOLLOUT or both. No wait for those events may be pending, because it would never end.
    void unregister_events(uint32_t events);
    EventLoop& get_loop() const { return loop_; }
    Signal::Awaiter wait_until_readable() { return start_wait(EPOLLIN, readable_); }
    Signal::Awaiter wait_until_writable() { return start_wait(EPOLLOUT, writable_); }

   private:
    friend EventLoop;

    Signal::Awaiter start_wait(uint32_t event, Signal& signal);
    void handle_events(uint32_t events);
    void set_events(uint32_t events);

    EventLoop& loop_;
    int descriptor_;
    uint32_t awaited_events_ = 0;
    // An event stays registered until it occurs without a wait, so a busy connection needs no epoll_ctl.
    uint32_t registered_events_ = 0;
    Signal readable_;
    Signal writable_;
  };

  // Throws std::system_error at the limit of descriptors.
  EventLoop();
  ~EventLoop();

  // Runs handlers, and after each one the coroutines that it made ready, until `is_done` is set.
  void run_until(const bool& is_done);
  // Runs `callback` on the loop's thread, after the callbacks posted before it.
  void post(Callback callback);
  std::unique_ptr<Timer> start_timer(Duration delay, Callback callback);
  // Runs `callback` after the timers with zero delay, outside every handler and while no coroutine is ready. Another
  // thread may therefore call run_until during it. At most one callback may be pending.
  void run_between_handlers(Callback callback) { pending_callback_ = std::move(callback); }
  // See Runtime.
  void expect_event(ExpectedEvent event);
  void stop_polling() { polling_budget_ = nullptr; }

  // The total duration of its finished turns, without sleeping and polling.
  Clock::duration get_busy_time() const { return busy_time_.load(std::memory_order_relaxed); }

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

  void wait_for_work();
  bool has_callbacks() const;
  // These two return whether they have found any.
  bool fetch_events(int timeout_ms);
  bool poll_for_work();
  void handle_next_event();
  void run_posted_callbacks(const bool& is_done);
  void arm_system_timer(Clock::time_point deadline);
  void postpone_system_timer();
  void run_expired_timers();
  void run_immediate_timers();

  FileDescriptor epoll_;
  FileDescriptor wake_event_;
  // All delayed timers share one system timer, which stays armed when they are cancelled. Most timers are timeouts that
  // never expire, and so they cost no system call.
  FileDescriptor system_timer_;
  std::array<epoll_event, 128> event_storage_{};
  std::span<epoll_event> unhandled_events_;
  Clock::time_point next_postponement_time_;
  Clock::time_point armed_deadline_ = Clock::time_point::max();
  bool has_system_timer_expired_ = false;
  boost::intrusive::multiset<DelayedTimer, UncountedSize> delayed_timers_;
  ImmediateTimerList immediate_timers_;
  Callback pending_callback_;                     // Of run_between_handlers.
  std::array<PollingBudget, 3> polling_budgets_;  // By ExpectedEvent.
  PollingBudget* polling_budget_ = nullptr;       // Null while no event is expected.
  Clock::time_point expectation_time_;            // Of the last expect_event.
  std::atomic<Clock::duration> busy_time_{};
  std::deque<Callback> taken_callbacks_;

  std::mutex mutex_;  // Guards posted_callbacks_.
  std::deque<Callback> posted_callbacks_;
  std::atomic<bool> has_posted_callbacks_ = false;
  std::atomic<bool> is_sleeping_ = false;
};

}  // namespace tidemark
